package io.fabricwise.diagnosis.lists;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import io.fabricwise.model.Times;
import io.fabricwise.model.answer.Missing;
import io.fabricwise.model.history.History;
import io.fabricwise.model.history.Read;
import io.fabricwise.model.history.Reason;
import io.fabricwise.model.packet.Counts;
import io.fabricwise.model.packet.RackPair;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;

/**
 * Finds the pairs that sent more than was delivered or dropped, as over a bad cable, which no
 * switch can say alone. It sums every pair a span at a time, and keeps each sum until counts come
 * that it lacked. Not thread-safe.
 */
public final class VanishingPairs {
  /** Every pair of a larger fabric takes longer to sum than a page may wait. */
  public static final int MOST_RACKS = 512;

  private static final long LONG_SPAN = Times.MINUTE;
  private static final long SHORT_SPAN = 5 * Times.SECOND;
  private static final int MOST_KEPT_PAIRS = 1_000_000;
  private static final Set<Reason> MAY_YET_COME = Set.of(Reason.LAGGING, Reason.UNREACHABLE);

  /** {@code missing} has only what the sums themselves could not settle. */
  public record Found(Set<RackPair> pairs, List<Missing> missing) {}

  private record Sum(List<RackPair> pairs, List<Missing> missing) {}

  private final Map<String, RangeSet<Long>> dead;
  private final Cache<Range<Long>, Sum> sums =
      Caffeine.newBuilder()
          .maximumWeight(MOST_KEPT_PAIRS)
          .weigher((Range<Long> _, Sum it) -> 20 + it.pairs.size() + it.missing.size())
          .executor(Runnable::run)
          .build();

  /** {@code dead} says when switches had no counts to give. */
  public VanishingPairs(Map<String, RangeSet<Long>> dead) {
    this.dead = dead;
  }

  /**
   * Of the spans that cover the intervals from {@code since} to {@code until}, the latest first.
   */
  public Found during(
      History history, List<String> devices, long since, long until, BooleanSupplier timeIsUp) {
    Found found = new Found(new LinkedHashSet<>(), new ArrayList<>());
    Map<String, Long> marks = new HashMap<>();
    for (long to = until; to > since; ) {
      long length = to % LONG_SPAN == 0 && to - LONG_SPAN >= since ? LONG_SPAN : SHORT_SPAN;
      Range<Long> span = Range.closedOpen(to - 1 - Math.floorMod(to - 1, length), to);
      Sum sum = sums.getIfPresent(span);
      if (sum == null || sum.missing.stream().anyMatch(it -> hasCome(history, it, span, marks))) {
        if (timeIsUp.getAsBoolean()) {
          found.missing.add(LossSearch.TOO_LARGE);
          break;
        }
        AllPairs all = AllPairs.read(history, devices, dead, Set.of(), span.lowerEndpoint(), to);
        sum = new Sum(all.vanishing().toList(), all.isCounted() ? all.missing() : List.of());
        sums.put(span, sum);
      }
      found.pairs.addAll(sum.pairs);
      sum.missing.stream()
          .filter(it -> it.reason() == Reason.TOO_LARGE || it.reason() == Reason.UNREACHABLE)
          .forEach(found.missing::add);
      to = span.lowerEndpoint();
    }
    return found;
  }

  private static boolean hasCome(
      History history, Missing lack, Range<Long> span, Map<String, Long> marks) {
    long end = span.upperEndpoint();
    return MAY_YET_COME.contains(lack.reason())
        && marks.computeIfAbsent(
                lack.device(),
                it ->
                    history
                        .read(new Read.Traffic(it, new RackPair(0, 0), end, end))
                        .coverage()
                        .completeThrough())
            >= end + Counts.GRACE_MICROS;
  }
}
