package io.fabricwise.diagnosis;

import static io.fabricwise.model.Checks.require;

import io.fabricwise.diagnosis.traffic.AllPairs;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.Relations;
import io.fabricwise.model.Times;
import io.fabricwise.model.answer.Answer;
import io.fabricwise.model.answer.Lagging;
import io.fabricwise.model.answer.LossList;
import io.fabricwise.model.answer.Missing;
import io.fabricwise.model.answer.Question;
import io.fabricwise.model.answer.RootCause;
import io.fabricwise.model.history.History;
import io.fabricwise.model.history.Reason;
import io.fabricwise.model.packet.Counts;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Which pairs lost packets, and which of them because of one change. It goes by the counts, so it
 * lists no pair that sent nothing.
 */
public final class LossSearch {
  /** Every second of every device's counts is decoded, so their product is what is limited. */
  public static final long MAX_DEVICE_SECONDS = 120_000;

  private static final int MAX_DIAGNOSES = 300;

  private final History history;
  private final List<String> devices;
  private final Diagnoser diagnoser;
  private final long maxDeviceSeconds;

  /** {@code devices} are all that have recorded anything. */
  public LossSearch(
      History history, List<String> devices, Diagnoser diagnoser, long maxDeviceSeconds) {
    this.maxDeviceSeconds = maxDeviceSeconds;
    this.history = history;
    this.devices = devices;
    this.diagnoser = diagnoser;
  }

  public LossList losses(@Nullable Instant since, @Nullable Instant until, int limit) {
    long settled = history.now() - Lagging.AFTER_MICROS;
    long to = whole(until == null ? settled : Math.min(settled, Times.of(until)));
    long longest = Math.max(1, maxDeviceSeconds / Math.max(1, devices.size())) * Times.SECOND;
    long from = since == null ? to - Math.min(longest, 15 * Times.MINUTE) : whole(Times.of(since));
    require(from < to, "the window must hold a whole second that ended at least 3 s ago");
    require(
        to - from <= longest,
        "with %s devices, a window of all pairs may be %s s long at most",
        devices.size(),
        longest / Times.SECOND);
    LossList all = AllPairs.losses(history, devices, from, to);
    return limited(all, all.missing(), all.pairs(), limit);
  }

  /** The losing pairs for which {@code why} names the change: a record's id, or FILE:LINE. */
  public LossList impact(
      String change, @Nullable Instant since, @Nullable Instant until, int limit) {
    Predicate<RootCause> isChange = matcher(change);
    LossList all = losses(since, until, Integer.MAX_VALUE);
    List<Missing> missing = new ArrayList<>(all.missing());
    List<LossList.Pair> hit = new ArrayList<>();
    int diagnoses = 0;
    for (LossList.Pair pair : all.pairs()) {
      // An answer is about the latest spell, so each earlier one takes a question of its own.
      for (Instant end = all.window().until(); end != null; ) {
        if (++diagnoses > MAX_DIAGNOSES) {
          missing.add(new Missing(Relations.INVENTORY_DEVICE, Reason.TOO_LARGE));
          return limited(all, missing, hit, limit);
        }
        Answer answer =
            diagnoser.why(
                history,
                Question.of(String.valueOf(pair.racks().src()), String.valueOf(pair.racks().dst()))
                    .during(all.window().since(), end));
        missing.addAll(answer.missing());
        if (answer.causes().stream().anyMatch(isChange)) {
          hit.add(pair);
          break;
        }
        end = beforeSpell(answer);
      }
    }
    return limited(all, missing, hit, limit);
  }

  private static @Nullable Instant beforeSpell(Answer answer) {
    Instant began = answer.loss() == null ? null : answer.loss().began();
    return answer.context().earlier().isEmpty()
            || began == null
            || !began.isAfter(answer.window().since())
        ? null
        : began.minus(1, ChronoUnit.MICROS);
  }

  private static Predicate<RootCause> matcher(String change) {
    if (change.matches(".+:\\d+")) {
      return cause ->
          cause instanceof RootCause.Config line && change.equals(line.file() + ":" + line.line());
    }
    RecordId id = RecordId.parse(change);
    return cause -> cause.vertex().equals(id);
  }

  private static long whole(long time) {
    return time - Math.floorMod(time, Counts.INTERVAL_MICROS);
  }

  private static LossList limited(
      LossList all, List<Missing> missing, List<LossList.Pair> pairs, int limit) {
    return new LossList(
        missing,
        all.window(),
        pairs.size() > limit,
        pairs.subList(0, Math.min(limit, pairs.size())));
  }
}
