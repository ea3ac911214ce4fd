package io.fabricwise.diagnosis.laws;

import io.fabricwise.model.Tuple;

/** One thing that happens to a {@link Story}'s fabric, at a second. */
sealed interface Step {
  double at();

  /** A line is added, or edited if one has its key. */
  record Put(double at, Tuple line) implements Step {}

  record Remove(double at, Tuple line) implements Step {}

  record Link(double at, String leaf, String spine, boolean down) implements Step {}

  /** A new version of the app, in which one rule has this text. */
  record Deploy(double at, String rule) implements Step {}

  record Move(double at, int rack, String leaf) implements Step {}

  /** From now on, so much of what a switch receives for a rack vanishes, and nothing says so. */
  record Vanish(double at, String device, int rack, double share) implements Step {}
}
