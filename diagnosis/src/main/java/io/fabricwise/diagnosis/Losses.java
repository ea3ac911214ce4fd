package io.fabricwise.diagnosis;

import io.fabricwise.diagnosis.proof.Ancestry;
import io.fabricwise.diagnosis.spell.Convergence;
import io.fabricwise.diagnosis.spell.Convergence.Judged;
import io.fabricwise.diagnosis.spell.Convergence.Kind;
import io.fabricwise.diagnosis.spell.Leak;
import io.fabricwise.diagnosis.spell.Needs;
import io.fabricwise.diagnosis.spell.Spell;
import io.fabricwise.diagnosis.spell.Sweep;
import io.fabricwise.diagnosis.trace.Branch;
import io.fabricwise.diagnosis.trace.Site;
import io.fabricwise.diagnosis.traffic.PairCounts;
import io.fabricwise.diagnosis.traffic.Samples;
import io.fabricwise.diagnosis.traffic.UnexplainedLoss;
import io.fabricwise.diagnosis.traffic.UnusedPorts;
import io.fabricwise.model.Times;
import io.fabricwise.model.answer.Answer;
import io.fabricwise.model.answer.Loss;
import io.fabricwise.model.answer.LossList;
import io.fabricwise.model.answer.Missing;
import io.fabricwise.model.history.History;
import io.fabricwise.model.history.Reason;
import io.fabricwise.model.packet.Outcome;
import io.fabricwise.rules.forwarding.HeaderSpace;
import io.fabricwise.rules.forwarding.Ports;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * All the loss in one window, from the tables and the counts together, and which of it is the
 * latest.
 */
final class Losses {
  private static final int LISTED = 10;
  private static final int MAX_HEADER_PARTS = 8;

  private final History history;
  private final Scope scope;
  private final Sweep sweep;
  private final PairCounts counts;
  private final UnexplainedLoss unexplained;
  private final List<Judged> unused;
  private final List<Judged> used;
  private final List<Spell> faults;
  private final List<Spell> transients;

  Losses(History history, Ancestry ancestry, Scope scope, Sweep sweep, Needs needs) {
    this.history = history;
    this.scope = scope;
    this.sweep = sweep;
    List<Judged> leaks =
        new Convergence(history, ancestry, sweep, scope.inventory().controlPlane()).judge(needs);
    counts = new PairCounts(history, scope.ends().pair(), sweep);
    List<Leak> all = leaks.stream().map(Judged::leak).toList();
    unexplained = new UnexplainedLoss(history, scope.ends().pair(), sweep, all, counts);
    Set<Site> idle = scope.isWholePair() ? UnusedPorts.among(all, sweep, counts) : Set.of();
    unused = leaks.stream().filter(judged -> idle.contains(judged.leak().site())).toList();
    used = leaks.stream().filter(judged -> !idle.contains(judged.leak().site())).toList();
    List<Spell> spells = Spell.of(used);
    faults = spells.stream().filter(spell -> spell.has(Kind.LASTING)).toList();
    transients =
        spells.stream()
            .filter(spell -> !spell.has(Kind.LASTING) && !spell.has(Kind.START_UP))
            .toList();
  }

  /** The latest fault in the tables, unless the counts show a later loss. */
  Optional<Spell> latestFault() {
    return faults.isEmpty() || latestRun().filter(run -> isLater(run, faults.getLast())).isPresent()
        ? Optional.empty()
        : Optional.of(faults.getLast());
  }

  private static boolean isLater(UnexplainedLoss.Run run, Spell fault) {
    return run.lastSeen() > fault.ended() && !run.endsWith(fault);
  }

  private Optional<UnexplainedLoss.Run> latestRun() {
    return unexplained.runs().reversed().stream().findFirst();
  }

  /** Notes what could hide a later spell, or change the latest. What came before it cannot. */
  void need(Needs needs) {
    Optional<Spell> fault = latestFault();
    long from =
        fault
            .map(spell -> spell.moment(sweep.until()))
            .or(() -> latestRun().map(UnexplainedLoss.Run::began))
            .orElse(sweep.since());
    need(from, needs);
    if (fault.flatMap(spell -> latestRun().filter(run -> run.endsWith(spell))).isPresent()) {
      needs.add(new Missing(sweep.route().source(), Reason.UNRECORDED));
    }
  }

  private void need(long from, Needs needs) {
    sweep.needState(from, sweep.until(), needs);
    used.stream()
        .filter(judged -> judged.leak().to() > from)
        .flatMap(judged -> judged.doubt().stream())
        .forEach(needs::add);
    counts.need(from, needs);
    for (Judged judged : used) {
      Leak leak = judged.leak();
      if (leak.covers(from)
          && scope.isWholePair()
          && UnusedPorts.mayBeUnused(leak, sweep, counts)) {
        counts.need(leak.from(), needs);
      }
    }
  }

  /** The moments at which the faults' causes may differ, latest first. */
  List<Long> moments() {
    return faults.reversed().stream().flatMap(spell -> spell.moments(sweep).stream()).toList();
  }

  /** All the window's faults and unexplained loss, by symptom, and none of its transients. */
  LossList.Pair tally(Needs needs) {
    Map<Outcome, List<Leak>> bySymptom = new EnumMap<>(Outcome.class);
    used.stream()
        .filter(judged -> judged.kind() == Kind.LASTING)
        .map(Judged::leak)
        .forEach(
            leak ->
                bySymptom.computeIfAbsent(leak.site().outcome(), _ -> new ArrayList<>()).add(leak));
    List<LossList.Drop> drops = new ArrayList<>();
    bySymptom.forEach(
        (symptom, leaks) ->
            drops.add(
                new LossList.Drop(
                    symptom,
                    leaks.stream()
                        .flatMap(leak -> leak.branch().at().stream())
                        .distinct()
                        .sorted()
                        .toList(),
                    counts.dropped(leaks))));
    unexplained.runs().forEach(run -> drops.add(unexplained.drop(run, needs)));
    need(sweep.since(), needs);
    return LossList.Pair.of(scope.ends().pair(), counts.sent(0, Long.MAX_VALUE), drops);
  }

  /** The latest loss that only the counts show, if it is the latest of all. */
  Optional<Loss> latestUnexplained(Needs needs) {
    return latestFault().isPresent()
        ? Optional.empty()
        : latestRun().map(run -> unexplained.describe(run, needs));
  }

  Set<Site> unusedSites() {
    return unused.stream().map(judged -> judged.leak().site()).collect(Collectors.toSet());
  }

  /** The sites that lose packets at a moment only until the controllers catch up. */
  Set<Site> transientAt(long time) {
    Set<Site> sites = new HashSet<>();
    used.stream()
        .filter(judged -> judged.kind() != Kind.LASTING && judged.leak().covers(time))
        .forEach(judged -> sites.add(judged.leak().site()));
    return sites;
  }

  Loss describe(Spell spell, @Nullable Long began) {
    long moment = spell.moment(sweep.until());
    List<Branch> branches = spell.branches(sweep);
    Set<Site> sites = spell.sitesAt(moment);
    double share = share(branches);
    boolean byPort =
        branches.stream().anyMatch(branch -> !branch.headers().ports().equals(Ports.all()));
    if (byPort && share < 1 && scope.isWholePair()) {
      long from = spell.steadySince(moment);
      double observed =
          (double) counts.dropped(sites, from, moment + 1) / counts.sent(from, moment + 1);
      share = observed > 0 && observed < 1 ? observed : share;
    }
    boolean observed = counts.sawDrop(sites, spell.began(), spell.ended());
    return loss(
        branches,
        share,
        began,
        spell.ended(),
        observed ? Loss.Evidence.OBSERVED : Loss.Evidence.PREDICTED,
        sweep.route().headers());
  }

  /** Rounded, since a third three times over need not add up to one. */
  static double share(List<Branch> branches) {
    return Math.min(1, Math.rint(branches.stream().mapToDouble(Branch::share).sum() * 1e12) / 1e12);
  }

  /** The symptom is that of most of the lost packets. */
  static Loss loss(
      List<Branch> branches,
      double share,
      @Nullable Long began,
      long ended,
      Loss.Evidence evidence,
      HeaderSpace whole) {
    Map<Outcome, Double> bySymptom = new EnumMap<>(Outcome.class);
    branches.forEach(branch -> bySymptom.merge(branch.outcome(), branch.share(), Double::sum));
    List<HeaderSpace> parts = branches.stream().map(Branch::headers).distinct().toList();
    return new Loss(
        Collections.max(bySymptom.entrySet(), Map.Entry.comparingByValue()).getKey(),
        branches.stream().flatMap(branch -> branch.at().stream()).distinct().sorted().toList(),
        share,
        began == null ? null : Times.instant(began),
        ended == Leak.OPEN ? null : Times.instant(ended),
        evidence,
        share == 1 || parts.contains(whole)
            ? List.of()
            : parts.stream().limit(MAX_HEADER_PARTS).map(HeaderSpace::toString).toList());
  }

  Answer.Context context(@Nullable Loss wayBack, List<Answer.Untried> untried) {
    List<Spell> earlierFaults =
        latestFault().isPresent() ? faults.subList(0, faults.size() - 1) : faults;
    List<UnexplainedLoss.Run> runs = unexplained.runs();
    List<UnexplainedLoss.Run> earlierRuns =
        latestFault().isPresent() || runs.isEmpty() ? runs : runs.subList(0, runs.size() - 1);
    List<Loss> earlier =
        Stream.concat(
                listed(earlierFaults).stream(),
                latest(earlierRuns).stream()
                    .map(run -> unexplained.describe(run, new Needs(Long.MAX_VALUE))))
            .sorted(
                Comparator.comparing(Loss::began, Comparator.nullsFirst(Comparator.naturalOrder())))
            .toList();
    Answer.Traffic totals = counts.totals();
    List<Answer.Sampled> sampled =
        totals != null && totals.sent() > 0
            ? List.of()
            : Samples.of(history, scope.ends().pair(), sweep.since(), sweep.until());
    return new Answer.Context(
        latest(earlier),
        listed(transients),
        listed(Spell.of(unused)),
        wayBack,
        totals,
        sampled,
        untried);
  }

  private List<Loss> listed(List<Spell> spells) {
    return latest(spells).stream()
        .map(
            spell ->
                describe(
                    spell,
                    spell.began() > sweep.since() || spell.began() == scope.recordingBegan()
                        ? (Long) spell.began()
                        : null))
        .toList();
  }

  private static <T> List<T> latest(List<T> all) {
    return all.subList(Math.max(0, all.size() - LISTED), all.size());
  }
}
