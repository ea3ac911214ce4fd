/**
 * The loss that the recorded tables predict: a trace at every moment when an entry that it consults
 * changed, and which of the resulting leaks are faults, transients or start-up.
 */
@NullMarked
package io.fabricwise.diagnosis.loss.tables;

import org.jspecify.annotations.NullMarked;
