package io.fabricwise.model;

import java.util.Locale;

/** A device's three streams, in the order in which they are kept under pressure. */
public enum StreamKind {
  STATE,
  COUNTS,
  PACKETS;

  public String word() {
    return name().toLowerCase(Locale.ROOT);
  }
}
