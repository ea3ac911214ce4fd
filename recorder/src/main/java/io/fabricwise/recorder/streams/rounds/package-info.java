/**
 * Takes frames in and proposes their batches. A batch is acknowledged only when two replicas have
 * voted for the same prefix.
 */
@NullMarked
package io.fabricwise.recorder.streams.rounds;

import org.jspecify.annotations.NullMarked;
