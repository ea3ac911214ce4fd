package io.fabricwise.diagnosis.loss.counts;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.google.common.math.DoubleMath;
import io.fabricwise.rules.forwarding.HeaderSet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * What the counts alone show of who fed a counter. They never divide it. They can only rule out
 * headers that were silent right up to its drops, and show that some are in use by a step at the
 * very moment when those came or went. A later silence rules out nothing, since clients give up.
 */
final class Suspects {
  /** Anything that is likelier than this by chance shows nothing. */
  private static final double CHANCE = 0.001;

  /** A step is measured against at most this many intervals on each side. */
  private static final int COMPARED = 60;

  /** The counter was higher all through one side of an edge, where these headers fed it too. */
  record Step(Stretch higher, HeaderSet headers) {}

  private final Ledger ledger;
  private final Map<Stretch, HeaderSet> sinceSilence;
  private final List<Step> steps = new ArrayList<>();

  Suspects(Ledger ledger) {
    this.ledger = ledger;
    sinceSilence = withoutTheSilent();
    findSteps();
  }

  /** The headers that may have fed a stretch with drops. */
  HeaderSet of(Stretch stretch) {
    return requireNonNull(sinceSilence.get(stretch));
  }

  List<Step> steps() {
    return steps;
  }

  private Map<Stretch, HeaderSet> withoutTheSilent() {
    Comparator<Stretch> order = Comparator.comparingLong(Stretch::from);
    Map<Stretch, HeaderSet> suspects = new HashMap<>();
    Silences silences = new Silences();
    QuietHeaders quiet = new QuietHeaders(ledger);
    long seen = Long.MIN_VALUE;
    for (Stretch stretch :
        ledger.stretches().stream().sorted(order.thenComparingLong(each -> each.drops)).toList()) {
      // Headers may come into use unseen while nothing drops them.
      for (Feeders state : ledger.tables().subMap(seen, false, stretch.from(), true).values()) {
        silences.keepOnly(
            state.all().stream().map(it -> it.headers()).reduce(HeaderSet.NONE, HeaderSet::union));
      }
      seen = stretch.from();
      if (stretch.drops == 0) {
        ledger.exposures(stretch).forEach(silences::add);
        quiet.addSilent(stretch);
        continue;
      }
      // A few stray packets may all fall on one side of an edge, though they come at any time.
      double sent = Interval.sent(stretch.intervals);
      HeaderSet silent =
          silences.silent(
              passed -> Math.pow(sent / (sent + passed), (double) stretch.drops) < CHANCE);
      HeaderSet left = stretch.headers.minus(silent.intersection(quiet.upTo(stretch)));
      // If all were silent, any of them may have come into use.
      HeaderSet blamed = left.isEmpty() ? stretch.headers : left;
      suspects.put(stretch, blamed);
      silences.end(blamed);
      quiet.addDropping(stretch, blamed);
    }
    return suspects;
  }

  private void findSteps() {
    Map<Counter, Stretch> latest = new LinkedHashMap<>();
    for (Stretch later : ledger.stretches()) {
      List<Interval> after = ledger.steady(later);
      Stretch earlier = after.isEmpty() ? null : latest.put(later.counter, later);
      List<Interval> before = earlier == null ? List.of() : Lists.reverse(ledger.steady(earlier));
      // Other hosts may be sending after a pause.
      if (earlier != null && ledger.resumedBy(after.getFirst().from) <= before.getFirst().from) {
        addStep(earlier, before, later, after);
        addStep(later, after, earlier, before);
      }
    }
  }

  /** Both lists begin at the edge. */
  private void addStep(Stretch low, List<Interval> lows, Stretch high, List<Interval> highs) {
    List<Interval> usual = lows.subList(0, Math.min(COMPARED, lows.size()));
    int above =
        (int)
            highs.stream()
                .limit(COMPARED)
                .takeWhile(each -> usual.stream().allMatch(it -> exceeds(high.counter, each, it)))
                .count();
    // By chance, each order of the intervals is as likely as any other.
    double orders =
        DoubleMath.factorial(usual.size() + above)
            / (DoubleMath.factorial(usual.size()) * DoubleMath.factorial(above));
    if (1 / orders < CHANCE) {
      HeaderSet added = of(high).minus(low.headers);
      if (!added.isEmpty()) {
        steps.add(new Step(high, added));
      }
    }
  }

  /** Both by the packet and by the second, since either alone also changes with the load. */
  private static boolean exceeds(Counter counter, Interval one, Interval other) {
    double its = counter.in(one);
    double theirs = counter.in(other);
    return its * other.sent > theirs * one.sent
        && its * (other.to - other.from) > theirs * (one.to - one.from);
  }
}
