package io.fabricwise.recorder.streams.catchup;

/** Why a disk may lack votes that its node has cast. */
enum DiskDoubt {
  /** Some node remembers a later state of it. */
  LOST,

  /** Its files are a copy, which may be old, or may only have been moved. */
  COPIED
}
