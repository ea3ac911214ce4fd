package io.fabricwise.diagnosis.lists;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.collect.Lists;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import io.fabricwise.model.Times;
import io.fabricwise.model.answer.Missing;
import io.fabricwise.model.history.Coverage;
import io.fabricwise.model.history.History;
import io.fabricwise.model.history.Read;
import io.fabricwise.model.history.Reason;
import io.fabricwise.model.history.Result;
import io.fabricwise.model.packet.Balance;
import io.fabricwise.model.packet.Counts;
import io.fabricwise.model.packet.RackPair;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Finds the pairs that sent more than was delivered or dropped, as over a bad cable, which no
 * switch can say alone. It goes a span at a time. The switches' {@link Balance}s show whether there
 * is any such pair, and only then is every pair summed. Each result is kept until counts come that
 * it lacked. Not thread-safe.
 */
public final class VanishingPairs {
  /** Every pair of a larger fabric is summed only once all the counts have come. */
  private static final int FEW_RACKS = 512;

  private static final long LONG_SPAN = Times.MINUTE;
  private static final long SHORT_SPAN = 5 * Times.SECOND;
  private static final int DEVICES_AT_ONCE = 64;
  private static final int MOST_KEPT_PAIRS = 1_000_000;
  private static final Set<Reason> MAY_YET_COME = Set.of(Reason.LAGGING, Reason.UNREACHABLE);

  /** {@code missing} has only what the sums themselves could not settle. */
  public record Found(Set<RackPair> pairs, List<Missing> missing) {}

  /** Unless it {@code isMade}, it waits for what is missing. */
  private record Sum(List<RackPair> pairs, List<Missing> missing, boolean isMade) {
    static final Sum BALANCED = new Sum(List.of(), List.of(), true);
  }

  private final Map<String, RangeSet<Long>> dead;
  private final boolean isLarge;
  private final Cache<Range<Long>, Sum> sums =
      Caffeine.newBuilder()
          .maximumWeight(MOST_KEPT_PAIRS)
          .weigher((Range<Long> _, Sum it) -> 20 + it.pairs.size() + it.missing.size())
          .executor(Runnable::run)
          .build();

  /** In the request at hand. */
  private long pairsSummed;

  /** {@code dead} says when switches had no counts to give. */
  public VanishingPairs(Map<String, RangeSet<Long>> dead, int racks) {
    this.dead = dead;
    isLarge = racks > FEW_RACKS;
  }

  /** Counts of these times have come late. */
  public void forget(RangeSet<Long> times) {
    if (!times.isEmpty()) {
      sums.asMap().keySet().removeIf(times::intersects);
    }
  }

  /**
   * Of the spans that cover the intervals from {@code since} to {@code until}, the latest first.
   *
   * @param mostPairs once it has summed so many, the rest is left to the next request
   */
  public Found during(
      History history,
      List<String> devices,
      long since,
      long until,
      long mostPairs,
      BooleanSupplier timeIsUp) {
    Found found = new Found(new LinkedHashSet<>(), new ArrayList<>());
    Map<String, Long> marks = new HashMap<>();
    pairsSummed = 0;
    for (long to = until; to > since; ) {
      Range<Long> span = spanBefore(to, since);
      Sum sum = known(span);
      if (sum == null || sum.missing.stream().anyMatch(it -> hasCome(history, it, span, marks))) {
        if (timeIsUp.getAsBoolean() || pairsSummed > mostPairs) {
          found.missing.add(LossSearch.TOO_LARGE);
          break;
        }
        sum = sum(history, devices, span.lowerEndpoint(), to);
        sums.put(span, sum);
      }
      found.pairs.addAll(sum.pairs);
      for (Missing lack : sum.missing) {
        Reason why = lack.reason();
        if (!sum.isMade || why == Reason.TOO_LARGE || why == Reason.UNREACHABLE) {
          found.missing.add(lack);
        }
      }
      to = span.lowerEndpoint();
    }
    return found;
  }

  /** A minute that was summed as it went by is not summed again as a whole. */
  private Range<Long> spanBefore(long to, long since) {
    Range<Long> minute = spanOf(to - 1, LONG_SPAN);
    boolean isWhole =
        to == minute.upperEndpoint()
            && minute.lowerEndpoint() >= since
            && (sums.getIfPresent(minute) != null
                || sums.getIfPresent(spanOf(minute.lowerEndpoint(), SHORT_SPAN)) == null);
    return isWhole ? minute : Range.closedOpen(spanOf(to - 1, SHORT_SPAN).lowerEndpoint(), to);
  }

  private static Range<Long> spanOf(long moment, long length) {
    long from = moment - Math.floorMod(moment, length);
    return Range.closedOpen(from, from + length);
  }

  private @Nullable Sum known(Range<Long> span) {
    Sum minute = sums.getIfPresent(spanOf(span.lowerEndpoint(), LONG_SPAN));
    return Sum.BALANCED.equals(minute) ? minute : sums.getIfPresent(span);
  }

  private Sum sum(History history, List<String> devices, long from, long to) {
    Map<String, Coverage> coverage = new HashMap<>();
    long balance = 0;
    boolean isOfThisSpan = true;
    for (List<String> batch : Lists.partition(devices, DEVICES_AT_ONCE)) {
      List<Result<Counts.PairRow>> results =
          history.read(
              batch.stream()
                  .map(name -> new Read.Traffic(name, RackPair.BALANCE, from, to - 1))
                  .toList());
      for (int i = 0; i < batch.size(); i++) {
        Result<Counts.PairRow> own = results.get(i);
        if (!own.coverage().reachable() || !own.coverage().lives().isEmpty()) {
          coverage.put(batch.get(i), own.coverage());
          isOfThisSpan &= own.items().stream().anyMatch(it -> it.from() == from && it.to() == to);
        }
        balance += own.items().stream().mapToLong(Counts.PairRow::packets).sum();
      }
    }
    List<Missing> lacks =
        MissingCounts.during(history, coverage, dead, from, to + Counts.GRACE_MICROS).missing();
    if (balance == 0 && isOfThisSpan) {
      return new Sum(List.of(), lacks, true);
    } else if (isLarge && !lacks.isEmpty()) {
      return new Sum(List.of(), lacks, false);
    }
    AllPairs all = AllPairs.read(history, devices, dead, Set.of(), from, to);
    pairsSummed += all.size();
    return new Sum(all.vanishing().toList(), all.isCounted() ? all.missing() : List.of(), true);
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
