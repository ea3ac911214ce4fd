package io.fabricwise.rules.engine;

/**
 * How much one commit may do before it fails.
 *
 * @param steps rows and list elements that joins may look at
 * @param recursiveTuples tuples that recursive rules may derive
 */
record Limits(long steps, long recursiveTuples) {
  static final Limits DEFAULT = new Limits(5_000_000_000L, 1_000_000);
}
