package io.fabricwise.recorder.streams;

/** What the machine remembers of the node's disk, somewhere that does not go back with it. */
public interface DiskAnchor {
  /** The last generation that was set since the machine booted, or 0. */
  long generation();

  /** Whether one has ever been set. */
  boolean hasBeenSet();

  /** This generation is on the disk. Once this returns, a kill cannot undo it. Any thread. */
  void set(long generation);
}
