package io.fabricwise.model;

import java.util.Locale;

/** What a node counts when work gives way, for {@code status} and the metrics. */
public enum Overload {
  REFUSED_QUESTIONS("questions refused"),
  REFUSED_BULK_READS("bulk reads refused"),
  REFUSED_WRITES("writes refused"),
  SHED_COUNTS("blocks of counts shed by agents"),
  SHED_PACKETS("blocks of packets shed by agents"),
  SKIPPED_REPLICAS("s of leaving a slow replica to catch up");

  private final String description;

  Overload(String description) {
    this.description = description;
  }

  public String word() {
    return name().toLowerCase(Locale.ROOT);
  }

  /** Follows a number. */
  public String description() {
    return description;
  }
}
