/**
 * The incremental engine. After each commit, the tuples that its listener has been told of are
 * those that evaluation from scratch would give. The listener hears only net changes, and hears of
 * a cause before any of its effects.
 *
 * <p>During a commit every row and rule is flagged as present in the state before it, the state
 * after it, or both, so either state can be queried without a copy.
 */
@NullMarked
package io.fabricwise.rules.engine;

import org.jspecify.annotations.NullMarked;
