package io.fabricwise.recorder.streams;

/** What the machine remembers of the node's disk, somewhere that does not go back with it. */
public interface DiskAnchor {
  /** The last generation that was set since the machine booted, or 0. */
  long generation();

  /** Whether one has ever been set. */
  boolean hasBeenSet();

  /**
   * Whether a release that kept no anchor has used the disk since the machine booted, in a place
   * where it could go back only as an anchor could.
   */
  boolean coversAnEarlierRelease();

  /** This generation is on the disk. Once this returns, a kill cannot undo it. Any thread. */
  void set(long generation);
}
