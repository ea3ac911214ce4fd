package io.fabricwise.model.answer;

import static io.fabricwise.model.Checks.check;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonValue;
import io.fabricwise.model.packet.Outcome;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * One spell of loss.
 *
 * @param at the switches where the packets die; empty if silent loss could not be placed
 * @param share of the pair's packets. When only some ports are hit and no traffic shows their
 *     weight, a port that an entry names counts as much as all the others together.
 * @param began null if it began before anything that is still recorded
 * @param grew when a later change last added to it, if one did. The share holds from then.
 * @param ended null if it lasted to the end of the window
 * @param headers the parts of the pair's traffic that are hit; empty if all are
 */
public record Loss(
    Outcome symptom,
    List<String> at,
    double share,
    @Nullable Instant began,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Instant grew,
    @Nullable Instant ended,
    Evidence evidence,
    List<String> headers) {

  /** Whether counts show the loss, or it follows from the tables alone. */
  public enum Evidence {
    OBSERVED,
    PREDICTED;

    @JsonValue
    public String word() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  public Loss {
    check(symptom != Outcome.DELIVERED, "delivery is not a symptom");
    check(share >= 0 && share <= 1, "%s is not a share", share);
    at = List.copyOf(at);
    headers = List.copyOf(headers);
  }

  public Loss(
      Outcome symptom,
      List<String> at,
      double share,
      @Nullable Instant began,
      @Nullable Instant ended,
      Evidence evidence,
      List<String> headers) {
    this(symptom, at, share, began, null, ended, evidence, headers);
  }

  public Loss grownAt(Instant time) {
    return new Loss(symptom, at, share, began, time, ended, evidence, headers);
  }
}
