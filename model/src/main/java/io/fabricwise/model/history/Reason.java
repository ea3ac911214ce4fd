package io.fabricwise.model.history;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Locale;

/** Why something is missing. */
public enum Reason {
  IN_FLIGHT,
  LAGGING,
  LOST,
  GAP,
  EXPIRED,
  UNREACHABLE,
  UNRECORDED,
  TOO_LARGE,
  UNMODELLED;

  @JsonValue
  public String word() {
    return name().toLowerCase(Locale.ROOT);
  }
}
