package io.fabricwise.diagnosis.answer;

import io.fabricwise.diagnosis.loss.Scope;
import io.fabricwise.model.Times;
import io.fabricwise.model.answer.Loss;
import java.util.Comparator;
import java.util.List;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The outages that an answer has room for: the latest, and the longest of the others.
 *
 * @param listed in the order in which they were given
 * @param omitted how many are left out
 */
record Shortlist<T>(List<T> listed, int omitted) {
  private static final int LATEST = 5;
  private static final int LONGEST = 5;

  /** {@code all} has the latest last. Of two that are as long, the later is kept. */
  static <T> Shortlist<T> of(List<T> all, ToLongFunction<T> length) {
    int older = Math.max(0, all.size() - LATEST);
    Stream<T> longest =
        IntStream.range(0, older)
            .boxed()
            .sorted(
                Comparator.<Integer>comparingLong(i -> length.applyAsLong(all.get(i)))
                    .thenComparingInt(i -> i)
                    .reversed())
            .limit(LONGEST)
            .sorted()
            .map(all::get);
    List<T> listed = Stream.concat(longest, all.subList(older, all.size()).stream()).toList();
    return new Shortlist<>(listed, all.size() - listed.size());
  }

  /** How much of {@code [from, to)} lies in a window. */
  static long length(long from, long to, Scope.Span window) {
    return Math.min(to, window.until()) - Math.max(from, window.since());
  }

  static long length(Loss loss, Scope.Span window) {
    return length(
        loss.began() == null ? window.since() : Times.of(loss.began()),
        loss.ended() == null ? window.until() : Times.of(loss.ended()),
        window);
  }
}
