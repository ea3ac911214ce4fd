package io.fabricwise.diagnosis.incidents;

import java.time.Instant;
import org.jspecify.annotations.Nullable;

/** A window as it was asked for. An end that is not stated moves on with the present. */
public record StatedWindow(@Nullable Instant since, @Nullable Instant until) {
  static final StatedWindow DEFAULT = new StatedWindow(null, null);

  /** Whether the two are the same, or both reach to the present from some stated time. */
  boolean follows(StatedWindow last) {
    return equals(last) || (until == null && last.until == null);
  }
}
