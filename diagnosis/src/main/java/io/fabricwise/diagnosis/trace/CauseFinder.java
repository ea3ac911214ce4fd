package io.fabricwise.diagnosis.trace;

import io.fabricwise.model.history.History;

/** Finds the causes of a loss. One instance serves many questions at once. */
@FunctionalInterface
public interface CauseFinder {
  /** Later records than the incident's moment only settle doubts, so complete findings repeat. */
  Findings find(History history, Incident incident);
}
