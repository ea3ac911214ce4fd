package io.fabricwise.diagnosis;

import static io.fabricwise.model.Checks.require;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import io.fabricwise.diagnosis.proof.Ancestry;
import io.fabricwise.diagnosis.spell.Convergence;
import io.fabricwise.diagnosis.spell.Marks;
import io.fabricwise.diagnosis.spell.Needs;
import io.fabricwise.diagnosis.spell.Sweep;
import io.fabricwise.diagnosis.traffic.AllPairs;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.Relations;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.Times;
import io.fabricwise.model.answer.Answer;
import io.fabricwise.model.answer.Lagging;
import io.fabricwise.model.answer.LossList;
import io.fabricwise.model.answer.Missing;
import io.fabricwise.model.answer.Question;
import io.fabricwise.model.answer.RootCause;
import io.fabricwise.model.answer.Window;
import io.fabricwise.model.history.History;
import io.fabricwise.model.history.KeyFilter;
import io.fabricwise.model.history.Read;
import io.fabricwise.model.history.Reason;
import io.fabricwise.model.packet.RackPair;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Which pairs had a spell of loss, as {@code why} would find it, and which of them because of one
 * change. In a small fabric every pair is traced. In a large one the counts choose the pairs, so
 * one that sent nothing is not listed. One instance serves one request.
 */
public final class LossSearch {
  /** Every second of every device's counts is decoded, so their product is what is limited. */
  public static final long MAX_DEVICE_SECONDS = 120_000;

  /** The most racks whose every pair is traced. */
  static final int MAX_RACKS = 50;

  private static final int MAX_DIAGNOSES = 6_000;

  /** By this time routing has usually acted on a failure. */
  private static final long REROUTED = 100 * Times.MILLISECOND;

  private static final Missing TOO_LARGE =
      new Missing(Relations.INVENTORY_DEVICE, Reason.TOO_LARGE);
  private static final Comparator<LossList.Pair> WORST_FIRST =
      Comparator.comparingLong(LossList.Pair::lost)
          .reversed()
          .thenComparingInt(pair -> pair.racks().src())
          .thenComparingInt(pair -> pair.racks().dst());

  /** A pair's loss, and the moments at which to ask for its causes. */
  private record Traced(LossList.Pair pair, List<Long> moments) {}

  /** The pairs to trace. Unless they are {@code all}, the worst come first. */
  private record Plan(Window window, List<RackPair> pairs, boolean all, List<String> monitors) {}

  private final SharedReads history;
  private final List<String> devices;
  private final Diagnoser diagnoser;
  private final long maxDeviceSeconds;
  private final List<Missing> missing = new ArrayList<>();
  private int diagnoses;

  /** {@code devices} are all that have recorded anything. */
  public LossSearch(
      History history, List<String> devices, Diagnoser diagnoser, long maxDeviceSeconds) {
    this.maxDeviceSeconds = maxDeviceSeconds;
    this.history = new SharedReads(history);
    this.devices = devices;
    this.diagnoser = diagnoser;
  }

  public LossList losses(@Nullable Instant since, @Nullable Instant until, int limit) {
    Plan plan = plan(since, until);
    List<LossList.Pair> losing = new ArrayList<>();
    for (Iterator<RackPair> pairs = plan.pairs().iterator(); goesOn(plan, pairs, losing, limit); ) {
      trace(pairs.next(), plan.window()).ifPresent(traced -> losing.add(traced.pair()));
    }
    return list(plan, losing, limit);
  }

  /** The losing pairs for which {@code why} names the change: a record's id, or FILE:LINE. */
  public LossList impact(
      String change, @Nullable Instant since, @Nullable Instant until, int limit) {
    return impacts(List.of(change), since, until, limit).getFirst();
  }

  /** One list for each change, for the cost of one. */
  public List<LossList> impacts(
      List<String> changes, @Nullable Instant since, @Nullable Instant until, int limit) {
    List<Predicate<RootCause>> matchers = changes.stream().map(LossSearch::matcher).toList();
    List<List<LossList.Pair>> hit = new ArrayList<>();
    changes.forEach(_ -> hit.add(new ArrayList<>()));
    Plan plan = plan(since, until);
    Iterator<RackPair> pairs = plan.pairs().iterator();
    while (hit.stream().anyMatch(found -> goesOn(plan, pairs, found, limit))) {
      Traced traced = trace(pairs.next(), plan.window()).orElse(null);
      if (traced != null) {
        List<RootCause> causes = causes(traced, plan, matchers);
        for (int i = 0; i < hit.size(); i++) {
          if (causes.stream().anyMatch(matchers.get(i))) {
            hit.get(i).add(traced.pair());
          }
        }
      }
    }
    return hit.stream().map(found -> list(plan, found, limit)).toList();
  }

  private Plan plan(@Nullable Instant since, @Nullable Instant until) {
    long settled = history.now() - Lagging.AFTER_MICROS;
    long to = until == null ? settled : Math.min(settled, Times.of(until));
    Inventory.Roll roll = Inventory.roll(history, to);
    roll.coverage()
        .unknownDuring(to, to)
        .filter(reason -> reason != Reason.LAGGING)
        .ifPresent(reason -> missing.add(new Missing(Relations.INVENTORY_DEVICE, reason)));
    boolean all = roll.racks().size() <= MAX_RACKS;
    long longest =
        all ? to : Math.max(2, maxDeviceSeconds / Math.max(1, devices.size())) * Times.SECOND;
    long from = since == null ? to - Math.min(longest, Scope.DEFAULT_WINDOW) : Times.of(since);
    require(from < to, "the window must begin before its end, and more than 3 s ago");
    require(
        to - from <= longest,
        "with %s devices, a window of all pairs may be %s s long at most",
        devices.size(),
        longest / Times.SECOND);
    Stream<RackPair> pairs =
        all
            ? roll.racks().keySet().stream()
                .flatMap(dst -> roll.racks().keySet().stream().map(src -> new RackPair(src, dst)))
            : suspects(roll, from, to);
    return new Plan(Window.of(from, to), pairs.filter(roll::canAsk).toList(), all, roll.monitors());
  }

  /** A switch that was down has no counts to give, and its neighbours count what was sent to it. */
  private Stream<RackPair> suspects(Inventory.Roll roll, long from, long to) {
    Set<String> down =
        events(
                roll.monitors(),
                Relations.SWITCH_DOWN,
                from - Sweep.DEAD_SWITCH_MARGIN,
                to + Sweep.DEAD_SWITCH_MARGIN)
            .map(event -> event.tuple().text("device"))
            .collect(Collectors.toSet());
    AllPairs counts = AllPairs.read(history, devices, from, to);
    counts.missing().stream().filter(each -> !down.contains(each.device())).forEach(missing::add);
    return counts.suspects().stream();
  }

  private boolean goesOn(
      Plan plan, Iterator<RackPair> pairs, List<LossList.Pair> found, int limit) {
    if (!pairs.hasNext() || (!plan.all() && found.size() > limit)) {
      return false;
    } else if (history.isSpent() || diagnoses > MAX_DIAGNOSES) {
      missing.add(TOO_LARGE);
      return false;
    }
    return true;
  }

  private Optional<Traced> trace(RackPair pair, Window window) {
    Marks marks = new Marks(history);
    return Scope.resolve(
        marks,
        question(pair).during(window),
        scope -> trace(marks, scope),
        unplaced -> {
          missing.add(unplaced.missing());
          return Optional.empty();
        });
  }

  private Optional<Traced> trace(Marks marks, Scope scope) {
    Ancestry ancestry = new Ancestry(marks);
    Needs needs = new Needs(Long.MAX_VALUE);
    Sweep sweep =
        new Convergence(
                marks,
                ancestry,
                scope.route().sweep(marks, scope.since(), scope.until()),
                scope.inventory().controlPlane())
            .withWholeRepairs(needs);
    Losses losses = new Losses(marks, ancestry, scope, sweep, needs);
    LossList.Pair pair = losses.tally(needs);
    missing.addAll(needs.missing());
    missing.addAll(marks.unreachable());
    return pair.drops().isEmpty()
        ? Optional.empty()
        : Optional.of(new Traced(pair, losses.moments()));
  }

  /** An answer is about one moment, so each takes a question, until all that is wanted is found. */
  private List<RootCause> causes(Traced traced, Plan plan, List<Predicate<RootCause>> wanted) {
    List<RootCause> causes = new ArrayList<>();
    List<StateRecord> failures = failures(plan);
    for (long moment : aroundFailures(traced.moments(), failures, plan)) {
      if (wanted.stream().allMatch(change -> causes.stream().anyMatch(change))) {
        break;
      }
      diagnoses++;
      Instant since = Times.instant(Math.min(moment, Times.of(plan.window().since())));
      Answer answer =
          diagnoser.why(
              history, question(traced.pair().racks()).during(since, Times.instant(moment)));
      missing.addAll(answer.missing());
      // So soon after a failure, a replay may blame it, or what followed it, for its transient.
      long young =
          failures.stream()
              .filter(failure -> rerouting(failure).contains(moment))
              .filter(_ -> moment < Times.of(plan.window().until()))
              .mapToLong(StateRecord::time)
              .reduce(Long.MAX_VALUE, Math::min);
      answer.causes().stream().filter(cause -> Times.of(cause.time()) < young).forEach(causes::add);
    }
    return causes;
  }

  /** A moment that closely follows a failure is asked again once routing has acted. */
  private static List<Long> aroundFailures(
      List<Long> moments, List<StateRecord> failures, Plan plan) {
    long until = Times.of(plan.window().until());
    RangeSet<Long> converging = TreeRangeSet.create();
    failures.forEach(failure -> converging.add(rerouting(failure)));
    Set<Long> all = new LinkedHashSet<>();
    for (long moment : moments) {
      Range<Long> busy = converging.rangeContaining(moment);
      if (busy != null) {
        all.add(Math.min(until, busy.upperEndpoint()));
      }
      all.add(moment);
    }
    return List.copyOf(all);
  }

  private static Range<Long> rerouting(StateRecord failure) {
    return Range.closedOpen(failure.time(), failure.time() + REROUTED);
  }

  private List<StateRecord> failures(Plan plan) {
    long since = Times.of(plan.window().since());
    long until = Times.of(plan.window().until());
    return Stream.of(Relations.LINK_DOWN, Relations.SWITCH_DOWN)
        .flatMap(relation -> events(plan.monitors(), relation, since, until))
        .filter(event -> event.op().adds())
        .toList();
  }

  private Stream<StateRecord> events(
      List<String> monitors, String relation, long since, long until) {
    List<Read.Select> selects =
        monitors.stream()
            .map(monitor -> new Read.Select(monitor, relation, KeyFilter.ALL, since, until))
            .toList();
    return history.<StateRecord>read(selects).stream().flatMap(result -> result.items().stream());
  }

  private static Question question(RackPair pair) {
    return Question.of(String.valueOf(pair.src()), String.valueOf(pair.dst()));
  }

  private static Predicate<RootCause> matcher(String change) {
    if (change.matches(".+:\\d+")) {
      return cause ->
          cause instanceof RootCause.Config line && change.equals(line.file() + ":" + line.line());
    }
    RecordId id = RecordId.parse(change);
    return cause -> cause.vertex().equals(id);
  }

  private LossList list(Plan plan, List<LossList.Pair> pairs, int limit) {
    return new LossList(
        missing,
        plan.window(),
        pairs.size() > limit,
        plan.all(),
        pairs.stream().sorted(WORST_FIRST).limit(limit).toList());
  }
}
