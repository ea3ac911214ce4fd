package io.fabricwise.model.answer;

import static io.fabricwise.model.Checks.check;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.fabricwise.model.Times;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * The span that an answer speaks for; both ends are included.
 *
 * @param recordingBegan set only if the whole window lies before that
 */
public record Window(
    Instant since,
    Instant until,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Instant recordingBegan) {
  public Window {
    check(!since.isAfter(until), "a window cannot end at %s, before %s", until, since);
  }

  public static Window of(long sinceMicros, long untilMicros) {
    return new Window(Times.instant(sinceMicros), Times.instant(untilMicros));
  }

  public Window(Instant since, Instant until) {
    this(since, until, null);
  }

  /** {@code beganMicros} is {@link Long#MAX_VALUE} if nothing has been recorded. */
  public Window recordedFrom(long beganMicros) {
    return beganMicros > Times.of(until) && beganMicros < Long.MAX_VALUE
        ? new Window(since, until, Times.instant(beganMicros))
        : this;
  }
}
