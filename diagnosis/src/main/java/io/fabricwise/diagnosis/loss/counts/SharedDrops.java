package io.fabricwise.diagnosis.loss.counts;

import com.google.common.math.Quantiles;
import com.google.common.math.Stats;
import io.fabricwise.diagnosis.loss.tables.Leak;
import io.fabricwise.diagnosis.loss.tables.Part;
import io.fabricwise.diagnosis.loss.tables.PathHistory;
import io.fabricwise.diagnosis.loss.tables.Spell;
import io.fabricwise.diagnosis.read.Durations;
import io.fabricwise.diagnosis.trace.Branch;
import io.fabricwise.diagnosis.trace.Site;
import io.fabricwise.model.history.History;
import io.fabricwise.model.history.Read;
import io.fabricwise.model.packet.Flow;
import io.fabricwise.model.packet.Outcome;
import io.fabricwise.model.packet.Packet;
import io.fabricwise.rules.forwarding.HeaderSet;
import io.fabricwise.rules.forwarding.HeaderSpace;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A switch counts its denied packets without saying by which entry, or for which port. A new loss
 * of some ports may have none of them, unless they rose when it began.
 */
public final class SharedDrops {
  private static final double STANDARD_ERRORS = 4;
  private static final int COMPARED = 60;
  private static final double CHANCE = 0.001;

  private SharedDrops() {}

  /**
   * Whether the drops beside a spell may as well be those of older denies on their switches.
   *
   * @param onset when it began, also if that was before the window
   */
  public static boolean mayBeOlder(
      Spell spell, Set<Site> older, PairCounts counts, LongSupplier onset, long until) {
    List<Leak> leaks = spell.leaks();
    boolean shared = areShared(spell, older, spell.moment(until));
    List<Interval> all = within(counts, spell.began(), until);
    if (!shared || counts.areProbes() || all.size() < 2) {
      return false;
    }
    // The drops of a port that has been opened again say nothing of those that are left.
    List<Interval> left = within(counts, spell.unmendedSince(spell.moment(until)), until);
    List<Interval> after = left.size() < 2 ? all : left;
    ToDoubleFunction<Interval> dropped = each -> dropped(each, older);
    if (within(counts, 0, until).stream().mapToDouble(dropped).sum() == 0) {
      return false;
    }
    long began = onset.getAsLong();
    List<Interval> before = justBefore(counts, began);
    if (before.isEmpty()) {
      // An entry that is a cause of both losses is named either way.
      return leaks.stream().noneMatch(leak -> older.contains(leak.site()));
    }
    return !hasRisenClearly(before, after, dropped);
  }

  private static boolean hasRisenClearly(
      List<Interval> before, List<Interval> after, ToDoubleFunction<Interval> dropped) {
    // Either alone also changes with the load.
    return isBeyondChance(before, after, dropped)
        && hasRisen(before, after, each -> dropped.applyAsDouble(each) / each.sent)
        && hasRisen(before, after, each -> dropped.applyAsDouble(each) / (each.to - each.from));
  }

  /** Whether a spell denies only some ports at a moment, and only where older entries deny too. */
  public static boolean areShared(Spell spell, Set<Site> older, long time) {
    return spell.isOfSomePorts(time)
        && spell.leaks().stream()
            .allMatch(
                leak ->
                    leak.site().outcome() == Outcome.ACL_DENY
                        && older.stream().anyMatch(site -> sharesCounts(site, leak.site())));
  }

  /** Whether these sites' switches are seen to have dropped packets just before a time. */
  public static boolean cameBefore(Set<Site> sites, PairCounts counts, long time) {
    return justBefore(counts, time).stream().anyMatch(each -> dropped(each, sites) > 0);
  }

  /**
   * Whether these sites' switches dropped more than before, among the first packets after a time.
   */
  public static boolean roseAt(Set<Site> sites, PairCounts latest, long time) {
    ToDoubleFunction<Interval> rate = each -> (double) dropped(each, sites) / each.sent;
    double usual = justBefore(latest, time).stream().mapToDouble(rate).max().orElse(0);
    return justAfter(latest, time).stream().anyMatch(each -> rate.applyAsDouble(each) > usual);
  }

  /** The same, and by more than strays vary. That is enough to blame a change by. */
  public static boolean roseClearlyAt(Set<Site> sites, PairCounts latest, long time) {
    List<Interval> before = justBefore(latest, time);
    return roseAt(sites, latest, time)
        && (before.isEmpty()
            || hasRisenClearly(before, justAfter(latest, time), each -> dropped(each, sites)));
  }

  private static List<Interval> justAfter(PairCounts latest, long time) {
    List<Interval> after = new ArrayList<>();
    long end = Leak.OPEN;
    for (PairCounts counts = latest; counts != null; ) {
      after.addAll(0, within(counts, time, end));
      end = after.isEmpty() ? end : after.getFirst().from;
      counts = counts.paths().since() <= time ? null : counts.earlier().orElse(null);
    }
    List<Interval> first = new ArrayList<>();
    long passed = 0;
    for (Interval interval : after) {
      if (passed >= 2 * UnusedPorts.ENOUGH_PACKETS && interval.from > time + Durations.TRANSIENT) {
        break;
      }
      first.add(interval);
      passed += interval.sent;
    }
    return first;
  }

  /**
   * Whether a spell's switches dropped packets while it lasted, and none is recorded with its
   * headers. The interval with the most drops is looked at, and the last with any.
   */
  public static boolean lacksItsPackets(
      History history, Spell spell, PairCounts counts, long until) {
    long moment = spell.moment(until);
    Set<Site> sites = spell.sitesAt(moment);
    List<Interval> dropping =
        within(counts, spell.began(), moment + 1).stream()
            .filter(each -> dropped(each, sites) > 0)
            .toList();
    if (dropping.isEmpty()) {
      return false;
    }
    Interval worst =
        Collections.max(dropping, Comparator.comparingLong(each -> dropped(each, sites)));
    List<Read.Packets> reads =
        Stream.of(worst, dropping.getLast())
            .flatMap(
                each ->
                    each.drops.stream()
                        .filter(drop -> sites.stream().anyMatch(drop::isAt))
                        .map(
                            drop ->
                                new Read.Packets(
                                    drop.device(),
                                    counts.pair(),
                                    each.from,
                                    each.to,
                                    SomeHeaders.PACKETS_TO_LOOK_AT)))
            .distinct()
            .toList();
    HeaderSet own = Branch.sent(spell.failingAt(moment));
    return history.<Packet>read(reads).stream()
        .flatMap(result -> result.items().stream())
        .map(Packet::flow)
        .filter(flow -> flow.outcome() == Outcome.ACL_DENY)
        .map(Flow::header)
        .distinct()
        .noneMatch(header -> own.overlaps(new HeaderSet(List.of(HeaderSpace.of(header)))));
  }

  private static long dropped(Interval interval, Set<Site> sites) {
    return interval.dropped(drop -> sites.stream().anyMatch(drop::isAt));
  }

  /** The counts in which a standing loss's drops are not mixed with those of another spell. */
  public static PairCounts ownCounts(List<Leak> standing, List<Spell> spells, PairCounts counts) {
    Set<Site> own = standing.stream().map(Leak::site).collect(Collectors.toSet());
    return counts.apartFrom(
        spells.stream()
            .filter(spell -> !(spell.part() instanceof Part.Only))
            .flatMap(spell -> spell.leaks().stream())
            .filter(leak -> own.stream().anyMatch(site -> sharesCounts(site, leak.site())))
            .toList());
  }

  /** A standing loss's drops, on each switch while no other spell had a part in them there. */
  public static long lostAlone(
      List<Leak> standing, List<Spell> spells, PairCounts counts, long until) {
    return standing.stream()
        .collect(Collectors.groupingBy(leak -> leak.site().device()))
        .values()
        .stream()
        .mapToLong(own -> ownCounts(own, spells, counts).lostTo(own, until))
        .sum();
  }

  /**
   * The drops that a leak's switch counts together with a spell's, while no counted leak has them.
   */
  public static long mixedWith(
      Leak leak, Spell spell, List<Leak> counted, PairCounts counts, long until) {
    Predicate<Leak> alike = other -> sharesCounts(leak.site(), other.site());
    List<Leak> together =
        spell.leaks().stream()
            .filter(alike.and(other -> other.overlaps(leak.from(), leak.to() - 1)))
            .map(other -> other.during(leak.from(), leak.to()))
            .toList();
    return counts.apartFrom(counted.stream().filter(alike).toList()).lostTo(together, until);
  }

  /** A few stray packets may all fall after a change, though they come at any time. */
  private static boolean isBeyondChance(
      List<Interval> before, List<Interval> after, ToDoubleFunction<Interval> dropped) {
    double part = (double) Interval.sent(after) / (Interval.sent(before) + Interval.sent(after));
    return Math.pow(part, after.stream().mapToDouble(dropped).sum()) < CHANCE;
  }

  /** The last intervals before a time, under the same tables if those stood for long enough. */
  private static List<Interval> justBefore(PairCounts latest, long time) {
    PairCounts counts = latest;
    while (counts != null && counts.areKept() && within(counts, 0, time).size() < 2) {
      counts = counts.earlier().orElse(null);
    }
    if (counts == null || !counts.areKept()) {
      return List.of();
    }
    long steadySince =
        counts
            .paths()
            .during(time - 1, time - 1)
            .mapToLong(PathHistory.Phase::from)
            .max()
            .orElse(0);
    List<Interval> steady = within(counts, steadySince, time);
    List<Interval> all = steady.isEmpty() ? within(counts, 0, time) : steady;
    return all.subList(Math.max(0, all.size() - COMPARED), all.size());
  }

  /**
   * The mix of traffic varies far more than chance alone, so its own spread is the measure. A burst
   * before the change, such as a port scan, does not move the median.
   */
  private static boolean hasRisen(
      List<Interval> before, List<Interval> after, ToDoubleFunction<Interval> measure) {
    double usual = Quantiles.median().compute(before.stream().mapToDouble(measure).toArray());
    Stats since = Stats.of(after.stream().mapToDouble(measure));
    double error =
        since.populationStandardDeviation() * Math.sqrt(1.0 / before.size() + 1.0 / after.size());
    // Clients that are refused soon give up, so one burst counts too.
    Stats until = Stats.of(before.stream().mapToDouble(measure));
    double highest =
        Math.max(
            2 * until.max(), until.max() + STANDARD_ERRORS * until.populationStandardDeviation());
    return since.mean() - usual > STANDARD_ERRORS * error || since.max() > highest;
  }

  private static List<Interval> within(PairCounts counts, long from, long end) {
    return counts.overlapping(from, end).stream()
        .filter(each -> each.within(from, end) && each.sent > 0)
        .toList();
  }

  public static boolean sharesCounts(Site one, Site other) {
    return one.device().equals(other.device()) && one.outcome() == other.outcome();
  }
}
