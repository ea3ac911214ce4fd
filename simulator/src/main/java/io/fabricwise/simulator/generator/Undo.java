package io.fabricwise.simulator.generator;

import io.fabricwise.simulator.scenario.Change;

/** Leaving out a change, or only the removal of its line at {@code until}. */
record Undo(Change change, boolean ofRemoval) {
  /** When what is undone happened. */
  double at() {
    return ofRemoval ? change.until() : change.at();
  }

  String id() {
    return change.id();
  }

  @Override
  public String toString() {
    return ofRemoval ? "the undoing of " + id() : id();
  }
}
