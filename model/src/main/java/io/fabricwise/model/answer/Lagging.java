package io.fabricwise.model.answer;

import io.fabricwise.model.Times;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * A device that a question touched and that is behind.
 *
 * @param completeThrough null if the device has never said how far it is complete
 */
public record Lagging(String device, @Nullable Instant completeThrough) {
  /** Further behind than this is lagging. Up to it, a question ends its window early instead. */
  public static final long AFTER_MICROS = 3 * Times.SECOND;
}
