package io.fabricwise.simulator.generator;

import static java.util.Objects.requireNonNull;

import io.fabricwise.model.Times;
import io.fabricwise.model.answer.Answer;
import io.fabricwise.model.answer.Loss;
import io.fabricwise.model.answer.RootCause;
import io.fabricwise.model.answer.Verdict;
import io.fabricwise.model.packet.Counts;
import io.fabricwise.simulator.generator.Timeline.Stage;
import io.fabricwise.simulator.generator.Walk.Way;
import io.fabricwise.simulator.run.check.CountedShares;
import io.fabricwise.simulator.run.check.CountedShares.Count;
import io.fabricwise.simulator.run.check.SilentLoss;
import io.fabricwise.simulator.scenario.Change;
import io.fabricwise.simulator.scenario.Scenario;
import io.fabricwise.simulator.scenario.Seconds;
import io.fabricwise.simulator.scenario.Span;
import io.fabricwise.simulator.traffic.TrueCounts.Drop;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.DoubleStream;
import java.util.stream.Stream;

/** Holds what an answer says of its spell, and of the repair, to what happened. */
final class SpellCheck {
  /** The tables cannot tell that one host is a fortieth of a rack. */
  private static final double SHARE_TOLERANCE = 0.03;

  /** An agent hands over an interval's counts this long after its end. */
  private static final double COUNTS_LAG_SECONDS = 1;

  /** The packets of an interval that is this close to a change may have met either table. */
  private static final double IN_FLIGHT_SECONDS = (double) Counts.GRACE_MICROS / Times.SECOND;

  private final Oracle oracle;
  private final Scenario scenario;
  private final Timeline timeline;
  private final Finding finding;
  private final Span window;
  private final Predicate<Leak> counts;
  private final Judge judge;

  /** When the spell really ends, in the window or after it. */
  private final double ends;

  SpellCheck(Oracle oracle, Finding finding, Span window, Predicate<Leak> counts, Judge judge) {
    this.oracle = oracle;
    this.finding = finding;
    this.window = window;
    this.counts = counts;
    this.judge = judge;
    scenario = oracle.reruns().scenario();
    timeline = oracle.timeline();
    ends = timeline.spell(finding.moment(), counts).to();
  }

  Optional<String> wrongLoss(Loss loss) {
    List<Optional<String>> pictures =
        described().stream().map(at -> wrongPicture(loss, at)).toList();
    return wrongEnd(loss)
        .or(() -> wrongBeginning(loss))
        .or(
            () ->
                pictures.stream().anyMatch(Optional::isEmpty)
                    ? Optional.empty()
                    : pictures.getLast());
  }

  private Optional<String> wrongEnd(Loss loss) {
    double slack = slackSeconds(finding.moment());
    if (loss.ended() == null) {
      return complain(ends + slack < window.to(), "goes on, but ended at %s", ends);
    }
    double ended = judge.seconds(loss.ended());
    if (!finding.isOver()) {
      return complain(ended < window.to() - Judge.STAMP_SECONDS, "ended at %s, but goes on", ended);
    }
    return complain(Math.abs(ended - ends) > slack, "ended at %s, not %s", ended, ends);
  }

  /** Loss that is no spell by itself may be taken as a part of this one, or not. */
  private Optional<String> wrongBeginning(Loss loss) {
    double from = finding.spell().from();
    Instant began = loss.began();
    if (began == null) {
      boolean unknown = from < window.from() || judge.hasGaps();
      return complain(!unknown, "has no beginning, but began at %s", from);
    }
    double stated = judge.seconds(began);
    boolean fits =
        Stream.<Predicate<Leak>>of(counts, _ -> true, counts.and(this::isSameSort))
            .flatMap(
                among -> described().stream().flatMap(at -> timeline.lostSince(at, among).stream()))
            .anyMatch(
                each ->
                    Math.abs(stated - Math.max(each, judge.recordedFrom())) <= slackSeconds(each));
    // The counts from before the window need not be read.
    fits |=
        finding.cures().isEmpty() && from < stated && stated < window.from() + slackSeconds(from);
    return complain(
        !fits,
        "began at %s, not %s",
        stated,
        timeline.lostSince(finding.moment(), counts).orElse(from));
  }

  /** Silent loss may bridge two faults, and the picture of the first says nothing of the second. */
  private double beganAsThisSort() {
    return timeline.spell(finding.moment(), counts.and(this::isSameSort)).from();
  }

  /**
   * Whether it shows where the loss at the last moment does: in the tables, or the counts alone.
   */
  private boolean isSameSort(Leak leak) {
    return leak.site().isSilent() == finding.cures().isEmpty();
  }

  /** How far off an edge of the loss at a moment may be. */
  private double slackSeconds(double moment) {
    List<Way> all = timeline.lostAt(moment, counts);
    List<Way> lost = all.stream().filter(Way::isSilent).toList();
    if (lost.isEmpty() || (lost.size() < all.size() && !finding.cures().isEmpty())) {
      return Judge.STAMP_SECONDS;
    }
    double perSecond = Way.share(lost) * scenario.traffic().askedPairPps();
    double interval = moment < 0 ? scenario.traffic().historyStepSeconds() : 0;
    return interval + SilentLoss.edgeSeconds(perSecond);
  }

  /**
   * The moments that {@code at} and {@code share} may describe. For a spell that is over, that is
   * just before the change that ended it first took effect on the path: on any entry of its
   * switches, on the loss itself, or anywhere between.
   */
  private List<Double> described() {
    if (!finding.isOver()) {
      return List.of(finding.moment());
    }
    return timeline.at(ends).origins().stream().flatMap(this::before).sorted().toList();
  }

  /** A step that began loss as well, as a failure does, has no one first effect as a repair. */
  private Stream<Double> before(double ender) {
    double began = beganAsThisSort();
    boolean beganIt = timeline.at(began).origins().contains(ender);
    boolean reroutes =
        scenario.changes().stream().anyMatch(c -> Transients.isFailure(c) && c.at() == ender);
    List<Double> moments = new ArrayList<>();
    for (double from : timeline.stages().subMap(began, ends).keySet()) {
      Stage next = timeline.at(timeline.end(from));
      boolean repairs = next.origins().contains(ender);
      if (repairs || beganIt || !moments.isEmpty()) {
        moments.add(from);
      }
      if (repairs
          && !beganIt
          && !reroutes
          && next.from() > window.from()
          && !next.lost().equals(timeline.at(from).lost())) {
        break;
      }
    }
    return moments.stream();
  }

  /** A transient, or silent loss beside loss in the tables, may be counted in or left out. */
  private Optional<String> wrongPicture(Loss loss, double moment) {
    List<Way> all = takenAt(moment, _ -> true);
    List<Way> sure = takenAt(moment, counts.and(this::isSameSort));
    Set<String> outcomes = Way.outcomes(all);
    if (!outcomes.contains("off")) {
      Predicate<Way> alike = way -> way.outcome().equals(loss.symptom().word());
      List<Way> needed = sure.stream().filter(alike).toList();
      if (!outcomes.contains(loss.symptom().word())) {
        return Optional.of("symptom is " + loss.symptom().word() + ", not " + outcomes);
      } else if (!Way.places(all.stream().filter(alike).toList()).containsAll(loss.at())
          || needed.stream().anyMatch(way -> Collections.disjoint(way.places(), loss.at()))) {
        return Optional.of("is at " + loss.at() + ", not " + Way.places(needed));
      } else if (!mayTakeMost(loss.symptom().word(), sure, all)) {
        return Optional.of("symptom is " + loss.symptom().word() + ", the lesser of " + outcomes);
      }
    }
    return wrongShare(loss, moment, sure, all);
  }

  /** Whether no other symptom takes more packets, by some fair weighing of the ports. */
  private boolean mayTakeMost(String symptom, List<Way> sure, List<Way> all) {
    List<Way> own = all.stream().filter(way -> way.outcome().equals(symptom)).toList();
    var bySymptom = sure.stream().collect(Collectors.groupingBy(Way::outcome)).values();
    return PortWeights.of(scenario)
        .anyMatch(
            ports ->
                bySymptom.stream()
                    .allMatch(other -> ports.share(other) <= ports.share(own) + SHARE_TOLERANCE));
  }

  /** An observed share is that of the run's own packets, and any other is the tables'. */
  private Optional<String> wrongShare(Loss loss, double moment, List<Way> sure, List<Way> all) {
    double share = loss.share();
    boolean isTheTables =
        PortWeights.of(scenario)
            .anyMatch(
                ports ->
                    ports.share(sure) - SHARE_TOLERANCE <= share
                        && share <= ports.share(all) + SHARE_TOLERANCE);
    boolean wronglyTotal = share >= 1 && Way.share(all) < 1;
    if (wronglyTotal
        || loss.evidence() != Loss.Evidence.OBSERVED
        || (Way.share(sure) >= 1 && isTheTables)) {
      return complain(wronglyTotal || !isTheTables, "share is %s, not %s", share, Way.share(sure));
    }
    Function<CountedShares, Stream<Count>> counted =
        shares ->
            Stream.concat(
                counted(shares, moment, counts.and(this::isSameSort)),
                counted(shares, moment, _ -> true));
    Loss.Bounds bounds = loss.shareBounds();
    Predicate<Count> fits;
    if (bounds != null) {
      fits = count -> count.isWithin(bounds.least(), bounds.most()) && share == bounds.most();
    } else if (finding.cures().isEmpty()) {
      fits =
          count ->
              count.isCorrectedTo(
                  share, Way.share(sure) - SHARE_TOLERANCE, Way.share(all) + SHARE_TOLERANCE);
    } else {
      fits = count -> count.givesShare() ? count.is(share) : isTheTables;
    }
    if (judge.countedShares().flatMap(counted).anyMatch(fits)) {
      return Optional.empty();
    }
    List<Count> truth =
        judge.countedShares().limit(1).flatMap(counted).distinct().limit(4).toList();
    return Optional.of("share is " + Draft.text(share) + ", where the run lost " + truth);
  }

  /** What some leaks took of the run's packets, since they last changed before a moment. */
  private Stream<Count> counted(CountedShares shares, double moment, Predicate<Leak> among) {
    List<Way> ways = takenAt(moment, among);
    double slack = slackSeconds(moment);
    double to = Math.min(timeline.end(moment), window.to());
    var ends =
        new Span(
            Math.min(to - IN_FLIGHT_SECONDS, window.to() - COUNTS_LAG_SECONDS) - slack, to + slack);
    return lastChanges(moment, among).stream()
        // The counts from before the window need not be read.
        .map(
            from ->
                new Span(from - slack, Math.max(from + IN_FLIGHT_SECONDS, window.from()) + slack))
        .flatMap(
            begins ->
                shares
                    .between(begins, ends, drop -> ways.stream().anyMatch(way -> takes(way, drop)))
                    .stream());
  }

  /**
   * When these leaks last changed, and when others came or went since: those may have been a part
   * of the same outage.
   */
  private List<Double> lastChanges(double moment, Predicate<Leak> among) {
    Predicate<Leak> own = among.and(timeline.leaksAt(moment)::contains);
    Set<Walk.Headers> headers =
        timeline.lostAt(moment, own).stream().map(Way::headers).collect(Collectors.toSet());
    List<Double> changes = new ArrayList<>();
    double at = moment;
    do {
      changes.add(timeline.steady(at).from());
      at = Math.nextDown(changes.getLast());
    } while (at > Seconds.INITIAL
        && areAlike(shares(at, own, headers), shares(moment, own, headers)));
    return changes;
  }

  /** Other headers that were lost at the same place had an outage of their own. */
  private Map<List<Object>, Double> shares(
      double moment, Predicate<Leak> among, Set<Walk.Headers> headers) {
    return timeline.lostAt(moment, among).stream()
        .filter(way -> headers.contains(way.headers()))
        .collect(
            Collectors.groupingBy(
                way -> List.of(Leak.Site.of(way), way.headers()),
                Collectors.summingDouble(way -> way.share())));
  }

  /** Rounded sums will not do: one share that is added up in two ways may round up and down. */
  private static boolean areAlike(Map<List<Object>, Double> one, Map<List<Object>, Double> other) {
    return one.keySet().equals(other.keySet())
        && one.entrySet().stream()
            .allMatch(it -> Math.abs(it.getValue() - other.getOrDefault(it.getKey(), 0.0)) < 1e-9);
  }

  private static boolean takes(Way way, Drop drop) {
    int dstHost = drop.dstHost() == Walk.VIP_HOST ? Walk.VIP_HOST : (drop.dstHost() & 128) + 1;
    return way.outcome().equals(drop.outcome().word())
        && way.headers()
            .equals(new Walk.Headers(drop.fromUpperHalf() ? 129 : 1, dstHost, drop.port()))
        && way.places().contains(drop.at());
  }

  /**
   * A place of loss that came with this spell has all that it takes, an older one's packets too.
   */
  private List<Way> takenAt(double moment, Predicate<Leak> among) {
    Timeline whole = oracle.wholeTimeline();
    double before = Math.max(Seconds.INITIAL, Math.nextDown(finding.spell().from()));
    var older = whole.at(before).lost().keySet();
    return timeline.leaksAt(moment).stream()
        .filter(among)
        .map(Leak::site)
        .flatMap(
            site ->
                requireNonNull(
                    (older.contains(site) ? timeline : whole).at(moment).lost().get(site))
                    .stream())
        .toList();
  }

  /**
   * The repair must be named if the undoing of a cause ended the loss, or has been made and will
   * end it alone. Another change that does so may be named, and so may an undoing that will not.
   */
  Optional<String> wrongRepair(Answer answer) {
    Answer.Repair repair = answer.context().repair();
    Set<Double> enders = ends < Seconds.NEVER ? timeline.at(ends).origins() : Set.of();
    if (repair == null) {
      boolean oneIsEnough = finding.cures().stream().allMatch(cure -> cure.size() == 1);
      Set<Double> due = finding.isOver() || oneIsEnough ? undoings(finding.needed()) : Set.of();
      return enders.stream()
          .filter(each -> due.contains(each) && each + Judge.STAMP_SECONDS < window.to())
          .findFirst()
          .map(each -> "none is named, but one was made at " + Draft.text(each));
    }
    double made =
        answer.vertices().stream()
            .filter(vertex -> vertex.id().equals(repair.vertex()))
            .mapToDouble(vertex -> judge.seconds(vertex.time()))
            .findFirst()
            .orElse(Seconds.NEVER);
    Set<Double> fair = new HashSet<>(enders);
    if (!finding.isOver()) {
      fair.addAll(undoings(finding.allowed()));
    }
    boolean named = fair.stream().anyMatch(step -> judge.isAt(made, step));
    return complain(!named || made > window.to(), "the change made at %s is none", made)
        .or(() -> complain(repair.applied() != finding.isOver(), "applied is " + repair.applied()));
  }

  /** The trigger is a step whose effect began the loss, at the beginning that the answer states. */
  Optional<String> wrongTrigger(Answer answer, Loss loss) {
    RootCause trigger = answer.attribution().trigger();
    Instant began = loss.began();
    if (answer.verdict() != Verdict.CAUSE) {
      return complain(trigger != null, "is named, though no change began the loss");
    } else if (trigger == null) {
      return complain(
          began != null && judge.seconds(began) > judge.recordedFrom() + Judge.STAMP_SECONDS,
          "none is named");
    }
    // A transient that ran into the loss may date it, and yet did not begin it.
    double stated = began == null ? beganAsThisSort() : judge.seconds(began);
    if (loss.grew() != null && stated <= judge.recordedFrom() + Judge.STAMP_SECONDS) {
      stated = judge.seconds(loss.grew());
    }
    double made = judge.seconds(trigger.time());
    return complain(
        DoubleStream.of(stated + Judge.STAMP_SECONDS, beganAsThisSort())
            .noneMatch(from -> tookEffect(made, from)),
        "the change made at %s did not begin the loss",
        made);
  }

  /** A write is dated by the latest step that it needs, though an earlier one may arrive last. */
  private boolean tookEffect(double made, double at) {
    Set<Double> origins = timeline.at(at).origins();
    return origins.stream().anyMatch(step -> judge.isAt(made, step))
        || finding.cures().stream()
            .filter(cure -> cure.size() == 1)
            .map(cure -> cure.getFirst().at())
            .filter(step -> judge.isAt(made, step))
            .flatMap(step -> oracle.reruns().actual().heard(step).stream())
            .anyMatch(
                heard ->
                    heard <= at
                        && origins.stream().anyMatch(origin -> made < origin && origin < heard));
  }

  /** When each cause is taken back. */
  private Set<Double> undoings(List<String> causes) {
    Set<Double> seconds = new HashSet<>();
    for (Change change : scenario.changes()) {
      if (causes.contains(change.id())) {
        seconds.add(change.until());
      } else if (change.action() instanceof Change.RemoveLine removal
          && causes.contains(removal.of())) {
        seconds.add(change.at());
      }
    }
    return seconds;
  }

  private static Optional<String> complain(boolean wrong, String format, double... numbers) {
    return wrong
        ? Optional.of(format.formatted(DoubleStream.of(numbers).mapToObj(Draft::text).toArray()))
        : Optional.empty();
  }
}
