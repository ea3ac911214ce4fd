package io.fabricwise.recorder.streams;

/** What the machine remembers of the node's disk, somewhere that does not go back with it. */
public interface DiskAnchor {
  /** The last token that was set since the machine booted, or 0. */
  long token();

  /** Whether one has ever been set. */
  boolean hasBeenSet();

  /** It may fail to, and then has none. */
  void set(long token);
}
