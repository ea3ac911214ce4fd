package io.fabricwise.recorder.api.admission;

/** How hard recording is pressed for cores. */
enum Strain {
  /** Some core is idle, or changes are saved as quickly as ever. */
  NONE,
  /** Neither is so. A request that waits for a peer will soon want a core again. */
  CORES_TAKEN,
  /** Besides, the marks or the feed are late, so that answers would be dear and incomplete. */
  RECORDING_LATE
}
