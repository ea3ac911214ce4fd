package io.fabricwise.adapters.frr;

import io.fabricwise.model.Prefix;
import io.fabricwise.model.Tuple;

/** One prefix on one router. */
record Spot(String router, Prefix prefix) {
  static Spot of(Tuple tuple) {
    return new Spot(tuple.text("router"), tuple.prefix("prefix"));
  }
}
