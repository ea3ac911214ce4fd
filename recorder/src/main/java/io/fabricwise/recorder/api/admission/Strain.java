package io.fabricwise.recorder.api.admission;

/** How hard recording is pressed for cores. */
enum Strain {
  /** Some core is idle, or changes are saved in good time. */
  NONE,
  /** Neither is so. A request that waits for a peer will soon want a core again. */
  CORES_TAKEN
}
