package io.fabricwise.diagnosis.answer;

import io.fabricwise.diagnosis.loss.Losses;
import io.fabricwise.diagnosis.loss.Scope;
import io.fabricwise.diagnosis.read.Ancestry;
import io.fabricwise.diagnosis.read.Durations;
import io.fabricwise.diagnosis.read.Known;
import io.fabricwise.diagnosis.read.Lack;
import io.fabricwise.model.Times;
import io.fabricwise.model.answer.Answer;
import io.fabricwise.model.answer.CauseRelation;
import io.fabricwise.model.answer.Loss;
import io.fabricwise.model.answer.RootCause;
import io.fabricwise.model.history.Reason;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * What a replay of an adapter's rules cannot confirm, since its switches do more than they know.
 */
final class UnseenCauses {
  private UnseenCauses() {}

  static Known<List<Answer.Unseen>> of(
      Ancestry ancestry,
      Losses losses,
      @Nullable Loss loss,
      List<RootCause> causes,
      @Nullable CauseRelation relation) {
    if (loss == null || causes.stream().noneMatch(RootCause.Config.class::isInstance)) {
      return Known.fully(List.of());
    }
    boolean joint = relation == CauseRelation.JOINT && causes.size() > 1;
    LongStream times = causes.stream().mapToLong(cause -> Times.of(cause.time()));
    long made = (joint ? times.max() : times.min()).orElseThrow();
    Instant began = loss.began();
    boolean late = began != null && made - Times.of(began) > Durations.PROMPT_SAVE;
    if (!late && !joint) {
      return Known.fully(List.of());
    }
    Scope scope = losses.scope();
    CaveatRecords caveats = new CaveatRecords(scope, ancestry, losses.span());
    if (caveats.unseen().isEmpty()) {
      return Known.fully(List.of());
    }
    List<Answer.Unseen> unseen = new ArrayList<>();
    List<Lack> lacks = new ArrayList<>();
    if (late) {
      unseen.add(
          new Answer.Unseen(
              caveats.unseen().getFirst().devices(),
              "what began the loss, which is older than its cause: that is taken for a line that was saved late",
              "if the line was written during the outage, look for an earlier fault"));
    }
    for (RootCause cause : joint ? causes : List.<RootCause>of()) {
      // The loss that followed the last of them shows that this one had carried the route.
      boolean proven =
          causes.stream()
              .filter(other -> !other.equals(cause))
              .allMatch(
                  other -> Times.of(cause.time()) - Times.of(other.time()) > Durations.PULL_BACK);
      for (Answer.Unseen doubt : proven ? List.<Answer.Unseen>of() : caveats.untried(cause)) {
        unseen.add(doubt);
        lacks.add(Lack.of(doubt.devices().getFirst(), Reason.UNMODELLED));
      }
    }
    return new Known<>(unseen, lacks);
  }
}
