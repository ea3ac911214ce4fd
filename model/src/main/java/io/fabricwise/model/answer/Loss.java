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
 * @param at the switches where the packets die with that symptom; empty if silent loss could not be
 *     placed
 * @param share of the pair's packets: as counted, or else by the tables, where a port that an entry
 *     names weighs as much as all the others together
 * @param shareBounds present if it shares a counter with other loss. The share is then the most.
 * @param totalShare present if other loss went on beside it: the share of all of it together
 * @param began null if it began before anything that is still recorded
 * @param grew when a later change last added to it, if one did. The share holds from then.
 * @param ended null if it lasted to the end of the window
 * @param headers the parts of the pair's traffic that are hit; empty if all are
 */
public record Loss(
    Outcome symptom,
    List<String> at,
    double share,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Bounds shareBounds,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Double totalShare,
    @Nullable Instant began,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Instant grew,
    @Nullable Instant ended,
    Evidence evidence,
    List<String> headers) {

  /**
   * Whether counted packets are shown to be this loss's own, or it follows from the tables alone.
   */
  public enum Evidence {
    OBSERVED,
    PREDICTED;

    @JsonValue
    public String word() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  /** The least and the most that a share can be. */
  public record Bounds(double least, double most) {}

  /** A share, and what it rests on. */
  public record Share(double value, Evidence evidence, @Nullable Bounds bounds) {}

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
    this(symptom, at, share, null, null, began, null, ended, evidence, headers);
  }

  public Loss grownAt(Instant time) {
    return new Loss(
        symptom, at, share, shareBounds, totalShare, began, time, ended, evidence, headers);
  }

  public Loss dying(Outcome how, List<String> where) {
    return new Loss(
        how, where, share, shareBounds, totalShare, began, grew, ended, evidence, headers);
  }

  public Loss ofATotal(double total) {
    return new Loss(symptom, at, share, shareBounds, total, began, grew, ended, evidence, headers);
  }

  public Loss with(Share its) {
    return new Loss(
        symptom,
        at,
        its.value(),
        its.bounds(),
        totalShare,
        began,
        grew,
        ended,
        its.evidence(),
        headers);
  }
}
