package io.fabricwise.diagnosis.trace;

import io.fabricwise.model.history.KeyFilter;

/** A look into one device's table. */
public record Probe(String device, String relation, KeyFilter filter) {
  /** The same look on another device. */
  Probe on(String other) {
    return new Probe(other, relation, filter);
  }
}
