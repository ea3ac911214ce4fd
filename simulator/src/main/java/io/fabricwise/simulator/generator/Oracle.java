package io.fabricwise.simulator.generator;

import com.google.common.base.Suppliers;
import com.google.common.collect.Sets;
import io.fabricwise.simulator.control.Blame;
import io.fabricwise.simulator.control.Controllers;
import io.fabricwise.simulator.generator.Rescheduled.Pace;
import io.fabricwise.simulator.generator.Walk.Headers;
import io.fabricwise.simulator.generator.Walk.Way;
import io.fabricwise.simulator.run.check.CountedShares;
import io.fabricwise.simulator.run.check.Happenings;
import io.fabricwise.simulator.run.check.SilentLoss;
import io.fabricwise.simulator.scenario.Change;
import io.fabricwise.simulator.scenario.Scenario;
import io.fabricwise.simulator.scenario.Seconds;
import io.fabricwise.simulator.scenario.Span;
import io.fabricwise.simulator.scenario.Statement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Finds the causes of a pair's loss at any moment by brute force: it runs the controllers again
 * from the start, once without each change, and then without each pair and triple.
 */
public final class Oracle {
  /** The most undos that are tried together. */
  static final int LARGEST_CURE = 3;

  /** How long before a loss a change can have begun it. */
  private static final double ONSET_SECONDS = 1;

  private final Reruns reruns;
  private final Scenario scenario;
  private final int src;
  private final int dst;
  private final Set<Headers> apart;
  private final Timeline timeline;
  private final Map<Rerun, Timeline> undone = new HashMap<>();

  private final Supplier<Oracle> prompt;
  private final Supplier<Timeline> whole;

  private record Rerun(Set<Undo> undos, Pace pace) {}

  public Oracle(Scenario written, int src, int dst) {
    this(new Reruns(written), src, dst);
  }

  Oracle(Reruns reruns, int src, int dst) {
    this(reruns, src, dst, Set.of());
  }

  private Oracle(Reruns reruns, int src, int dst, Set<Headers> apart) {
    this.apart = apart;
    this.reruns = reruns;
    this.scenario = reruns.scenario();
    this.src = src;
    this.dst = dst;
    whole =
        Suppliers.memoize(
            () ->
                apart.isEmpty()
                    ? timeline()
                    : new Timeline(reruns, reruns.actual(), src, dst, Set.of(), this::needsALine));
    prompt =
        Suppliers.memoize(
            () ->
                Timing.isDelayed(scenario)
                    ? new Oracle(new Reruns(scenario.withoutDelays()), src, dst, apart)
                    : this);
    timeline = new Timeline(reruns, reruns.actual(), src, dst, apart, this::needsALine);
  }

  Reruns reruns() {
    return reruns;
  }

  CountedShares countedIn(Happenings run) {
    return new CountedShares(run, src, dst);
  }

  Timeline timeline() {
    return timeline;
  }

  /** That of all the pair's packets, with those that this oracle leaves out. */
  Timeline wholeTimeline() {
    return whole.get();
  }

  Controllers controllers() {
    return reruns.controllers();
  }

  /** How an answer names the change. */
  List<Blame> blame(String changeId) {
    return controllers().blame(changeId);
  }

  List<Way> waysAt(double seconds) {
    return reruns.actual().states().floorEntry(seconds).getValue().walk().between(src, dst);
  }

  Optional<Double> added() {
    return Timeline.added(scenario.changes(), src, dst);
  }

  /** Whether the fabric has a path for the pair when nothing is wrong. */
  boolean isJoined() {
    return without(undos(Seconds.INITIAL), Pace.OWN).leaksAt(Seconds.INITIAL).stream()
        .allMatch(leak -> leak.site().isSilent());
  }

  /** Empty if there is loss that no three undos end, as when the fabric itself has no path. */
  public Optional<Finding> find(Span window) {
    return find(window, Reading.USUAL, LARGEST_CURE);
  }

  Optional<Finding> find(Span window, Reading reading, int largestCure) {
    Predicate<Leak> counts = counts(reading, window);
    var stages = timeline.stages();
    Double last = stages.lowerKey(window.to());
    while (last != null && timeline.leaksAt(last).stream().noneMatch(counts)) {
      last = last <= window.from() ? null : stages.lowerKey(last);
    }
    if (last == null) {
      return Optional.of(Finding.NO_FAULT);
    }
    double began = timeline.spell(last, counts).from();
    double ends = timeline.end(last);
    double moment = Math.nextDown(Math.min(ends, window.to()));
    var spell = new Span(began, ends < window.to() ? ends : Seconds.NEVER);
    return new Search(moment, spell, reading, counts).explain(largestCure);
  }

  /**
   * The oracle of the other packets, if some are lost on every path all through a window, and
   * already were before the others' loss began. If that is over, they must have been lost from the
   * start.
   */
  Optional<Oracle> besideStandingLoss(Span window) {
    double last = Math.nextDown(window.to());
    Set<Headers> standing = lostOnEveryPath(new Span(window.from(), last));
    if (standing.isEmpty()) {
      return Optional.empty();
    }
    var others = new Oracle(reruns, src, dst, standing);
    if (others.timeline.leaksAt(last).isEmpty()) {
      boolean inWindow =
          others.timeline.leaks().stream()
              .anyMatch(
                  leak -> leak.span().from() < window.to() && leak.span().to() > window.from());
      return inWindow && lostOnEveryPath(new Span(Seconds.INITIAL, last)).containsAll(standing)
          ? Optional.of(others)
          : Optional.empty();
    }
    double began = others.timeline.spell(last, _ -> true).from();
    return began > Seconds.INITIAL
            && lostOnEveryPath(new Span(Math.nextDown(began), last)).containsAll(standing)
        ? Optional.of(others)
        : Optional.empty();
  }

  private Set<Headers> lostOnEveryPath(Span span) {
    Set<Headers> lost = new HashSet<>();
    waysAt(span.to()).forEach(way -> lost.add(way.headers()));
    for (double at = span.from(); at <= span.to(); at = timeline.end(at)) {
      waysAt(at).stream().filter(way -> !way.lost()).forEach(way -> lost.remove(way.headers()));
    }
    return lost;
  }

  /** The leaks that make up spells, for a window. */
  Predicate<Leak> counts(Reading reading, Span window) {
    return leak ->
        leak.site().isSilent()
            ? reading.faint() || isEvident(leak, window)
            : timeline.isFault(leak, reading.mildest(leak));
  }

  boolean isEvident(Leak silent, Span window) {
    double from = Math.max(silent.span().from(), window.from());
    // A second's packets may all have left, in one train, before the loss began.
    var sure = new Span(Math.ceil(from), window.to());
    return SilentLoss.isEvident(
        Math.min(window.to(), silent.span().to()) - from,
        timeline.lostSeconds(silent, sure) * scenario.traffic().askedPairPps());
  }

  Timeline without(Set<Undo> undos, Pace pace) {
    var rerun = new Rerun(Set.copyOf(undos), Timing.isDelayed(scenario) ? pace : Pace.OWN);
    Timeline known = undone.get(rerun);
    if (known == null) {
      ControlRun run =
          Rescheduled.of(
              reruns.without(rerun.undos()),
              reruns,
              () -> withoutDelays().reruns().without(rerun.undos()),
              rerun.pace());
      known = new Timeline(reruns, run, src, dst, apart, leak -> needsALine(leak, rerun));
      undone.put(rerun, known);
    }
    return known;
  }

  private boolean needsALine(Leak leak) {
    return needsALine(leak, new Rerun(Set.of(), Pace.REAL));
  }

  /** One write may carry both a failure's rerouting and a line. A rerun shows which did harm. */
  private boolean needsALine(Leak leak, Rerun in) {
    List<Change> began =
        scenario.changes().stream().filter(change -> leak.begunBy().contains(change.at())).toList();
    return began.stream().anyMatch(Transients::isFailure)
        && began.stream()
            .filter(change -> change.action() instanceof Change.WriteLine && !isInert(change))
            .map(line -> new Undo(line, false))
            .filter(line -> !in.undos().contains(line))
            .map(line -> without(Sets.union(in.undos(), Set.of(line)), in.pace()))
            .anyMatch(
                rerun -> rerun.leaks().stream().noneMatch(it -> it.site().equals(leak.site())));
  }

  Oracle withoutDelays() {
    return prompt.get();
  }

  /** The end of a failure or of a deploy is a repair, and so is never tried. */
  private Set<Undo> undos(double moment) {
    Set<Undo> undos = new LinkedHashSet<>();
    for (Change change : scenario.changes()) {
      if (mayBeCause(change) && change.at() <= moment) {
        undos.add(new Undo(change, false));
      }
      if (change.action() instanceof Change.WriteLine && change.until() <= moment) {
        undos.add(new Undo(change, true));
      }
    }
    return undos;
  }

  /** The others are not recorded, or are inventory. */
  private static boolean mayBeCause(Change change) {
    return !(change.action() instanceof Change.SilentDrop
        || change.action() instanceof Change.AddRack
        || change.action() instanceof Change.TrafficStop);
  }

  /** These change no entry that a packet meets, so sets need not be tried with them. */
  private static boolean isInert(Change change) {
    return switch (change.action()) {
      case Change.WriteLine(_, _, Statement statement) ->
          statement instanceof Statement.Qos
              || statement instanceof Statement.Mirror
              || statement instanceof Statement.Comment;
      case Change.Deploy deploy -> deploy.bug().isEmpty();
      default -> false;
    };
  }

  /** The statement that an undo puts back. */
  private Optional<Statement> removedBy(Undo undo) {
    Change change = undo.change();
    Change written =
        change.action() instanceof Change.RemoveLine removal
            ? scenario.change(removal.of())
            : change;
    return (undo.ofRemoval() || !written.equals(change))
            && written.action() instanceof Change.WriteLine(_, _, Statement statement)
        ? Optional.of(statement)
        : Optional.empty();
  }

  /** The search for the causes of one spell, at one moment of it. */
  private final class Search {
    private final double moment;
    private final Span spell;
    private final Reading reading;
    private final List<Leak> leaks;
    private final List<Way> losses;
    private final Predicate<Leak> counts;

    Search(double moment, Span spell, Reading reading, Predicate<Leak> counts) {
      this.moment = moment;
      this.spell = spell;
      this.reading = reading;
      this.counts = counts;
      leaks =
          timeline.leaksAt(moment).stream()
              .filter(leak -> counts.test(leak) && !leak.site().isSilent())
              .toList();
      losses = timeline.lostAt(moment, counts);
    }

    Optional<Finding> explain(int largestCure) {
      if (leaks.isEmpty()) {
        return Optional.of(new Finding("unexplained", spell, moment, losses, List.of(), List.of()));
      }
      Set<Undo> undos = undos(moment);
      List<Undo> steered = undos.stream().filter(this::onlySteered).toList();
      steered.forEach(undos::remove);
      List<List<Undo>> cures = smallestCures(undos, largestCure);
      if (cures.isEmpty()) {
        return Optional.empty();
      }
      List<Undo> optional = new ArrayList<>();
      for (Undo undo : steered) {
        if (mayBeNamed(undo) && (cures(Set.of(undo)) || standsIn(undo, cures, this::cures))) {
          optional.add(undo);
        }
      }
      undos.stream().filter(undo -> rerun(Set.of(undo)).isUnsure()).forEach(optional::add);
      undos.stream()
          .filter(undo -> undo.change().action() instanceof Change.Deploy)
          .filter(undo -> !optional.contains(undo))
          .filter(undo -> standsIn(undo, cures, set -> rerun(set).onlyAwaitsRerouting()))
          .forEach(optional::add);

      // A pair that once delivered did work, however old its causes are.
      boolean fromTheStart =
          spell.from() <= Seconds.INITIAL
              && cures.stream()
                  .flatMap(List::stream)
                  .allMatch(undo -> undo.change().at() == Seconds.INITIAL && !undo.ofRemoval());
      return Optional.of(
          new Finding(
              fromTheStart ? "never_worked" : "cause", spell, moment, losses, cures, optional));
    }

    private List<List<Undo>> smallestCures(Set<Undo> undos, int largest) {
      Set<Undo> left = new LinkedHashSet<>(undos);
      for (int size = 1; size <= Math.min(largest, left.size()); size++) {
        List<List<Undo>> cures =
            Sets.combinations(left, size).stream().filter(this::cures).map(List::copyOf).toList();
        if (!cures.isEmpty()) {
          return cures;
        }
        left.removeIf(undo -> isInert(undo.change()));
      }
      return List.of();
    }

    /** Whether the loss still ends when this undo takes the place of one in a smallest set. */
    private boolean standsIn(Undo undo, List<List<Undo>> cures, Predicate<Set<Undo>> ends) {
      return cures.stream()
          .flatMap(cure -> Sets.combinations(Set.copyOf(cure), cure.size() - 1).stream())
          .anyMatch(rest -> ends.test(Sets.union(rest, Set.of(undo))));
    }

    private boolean cures(Set<Undo> undos) {
      return rerun(undos).cures(reading);
    }

    private Counterfactual rerun(Set<Undo> undos) {
      return new Counterfactual(Oracle.this, moment, leaks, losses, undos);
    }

    private boolean onlySteered(Undo undo) {
      // Silent loss that came first has no causes to find.
      double began = timeline.spell(moment, counts.and(leak -> !leak.site().isSilent())).from();
      return undo.at() < began
          && !timeline.at(began).origins().contains(undo.at())
          && removedBy(undo)
              .filter(
                  statement ->
                      statement instanceof Statement.Drain
                          || statement instanceof Statement.Shutdown
                          || statement instanceof Statement.ImportRoutes
                          || statement instanceof Statement.Route)
              .isPresent();
    }

    /** An older removal was a repair, unless its route would cover the fault on the same switch. */
    private boolean mayBeNamed(Undo steered) {
      return spell.from() - reruns.actual().settled(steered.at()) <= ONSET_SECONDS
          || (removedBy(steered).orElseThrow() instanceof Statement.Route route
              && losses.stream()
                  .flatMap(way -> way.places().stream())
                  .anyMatch(route.devices()::matches));
    }
  }
}
