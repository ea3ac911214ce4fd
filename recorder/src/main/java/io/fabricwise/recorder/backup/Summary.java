package io.fabricwise.recorder.backup;

import java.time.Instant;

/**
 * A finished backup, for its user.
 *
 * @param takenAt it holds all that was acknowledged before this
 * @param completeThrough every device that was not lagging is complete through this
 */
public record Summary(Instant takenAt, Instant completeThrough, int devices, long bytes) {}
