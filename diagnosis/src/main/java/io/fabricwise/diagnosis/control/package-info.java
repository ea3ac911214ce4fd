/**
 * What the controller apps declared and recorded: their rules, their tuples at any moment, and
 * which inputs each record had seen.
 *
 * <p>Nothing here asks how long anything took. Results depend on the history alone, never on the
 * order in which it was read. Apart from {@link io.fabricwise.diagnosis.control.Rulebooks},
 * everything serves one question on one thread, and all reads pass through {@link
 * io.fabricwise.diagnosis.control.BatchedReads}.
 */
@NullMarked
package io.fabricwise.diagnosis.control;

import org.jspecify.annotations.NullMarked;
