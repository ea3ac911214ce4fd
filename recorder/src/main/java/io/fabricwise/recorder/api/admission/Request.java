package io.fabricwise.recorder.api.admission;

import java.util.function.BooleanSupplier;

/**
 * What admission knows of a request.
 *
 * @param arrivedAt by the monotonic clock. Its patience runs from then, in however many queues
 * @param heldMicros how long its client had it before sending it here
 * @param spare another node is working on it
 */
public record Request(
    String credential, long arrivedAt, long heldMicros, boolean spare, BooleanSupplier abandoned) {}
