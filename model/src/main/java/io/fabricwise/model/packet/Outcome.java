package io.fabricwise.model.packet;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Locale;

/** How a packet's way ends. The order is part of the stored format. */
public enum Outcome {
  DELIVERED,
  ACL_DENY,
  DISCARD,
  NO_ROUTE,
  DEAD_NEXT_HOP,
  LOOP,
  WRONG_RACK,
  TABLE_FULL,
  /** Never reported by a device: only counts reveal it. */
  SILENT,
  /** Never a symptom: the tables cannot say what becomes of the packet. */
  UNMODELLED;

  @JsonValue
  public String word() {
    return name().toLowerCase(Locale.ROOT);
  }
}
