package io.fabricwise.recorder.backup;

import java.time.Instant;

/** A finished backup, for its user. It holds all that was acknowledged before {@code takenAt}. */
public record Summary(Instant takenAt, int devices, long bytes) {}
