package io.fabricwise.recorder.backup;

/** Hears how far a long copy has come, on any thread. */
public interface Progress {
  void update(long done, long total);
}
