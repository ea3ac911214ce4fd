package io.fabricwise.diagnosis.spell;

import com.google.common.collect.Lists;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import io.fabricwise.diagnosis.spell.Timeline.Change;
import io.fabricwise.diagnosis.trace.Branch;
import io.fabricwise.diagnosis.trace.TableSource;
import io.fabricwise.diagnosis.trace.Trace;
import io.fabricwise.diagnosis.trace.Tracer;
import io.fabricwise.model.Relations;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.Times;
import io.fabricwise.model.Value;
import io.fabricwise.model.answer.Missing;
import io.fabricwise.model.history.Coverage;
import io.fabricwise.model.history.KeyFilter;
import io.fabricwise.model.history.Read;
import io.fabricwise.model.history.Reason;
import io.fabricwise.model.packet.Outcome;
import io.fabricwise.rules.forwarding.Entry;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;

/** A route's trace over a span of time, as a series of steady phases. */
public final class Sweep {
  private static final int MAX_TRACES = 20_000;
  private static final int MAX_BRANCHES = 200_000;

  /**
   * A switch's last mark comes a little before its death, and it restates a little after its
   * return.
   */
  public static final long DEAD_SWITCH_MARGIN = 3 * Times.SECOND;

  /**
   * A span in which nothing that the route consults changed. It lasts until the next phase.
   *
   * @param changes the records that began it
   * @param enders the switches where some packets end
   */
  public record Phase(
      long from,
      List<StateRecord> changes,
      List<Branch> failing,
      Set<String> switches,
      Set<String> enders) {}

  private final Route route;
  private final Timelines timelines;
  private final List<Phase> phases;
  private final long until;
  private final Map<String, RangeSet<Long>> dead;
  private final Map<String, RangeSet<Long>> unmodelled;
  private final Map<Long, String> tooLarge;

  private Sweep(
      Route route,
      Timelines timelines,
      List<Phase> phases,
      long until,
      Map<String, RangeSet<Long>> dead,
      Map<String, RangeSet<Long>> unmodelled,
      Map<Long, String> tooLarge) {
    this.route = route;
    this.timelines = timelines;
    this.phases = phases;
    this.until = until;
    this.dead = dead;
    this.unmodelled = unmodelled;
    this.tooLarge = tooLarge;
  }

  static Sweep of(Route route, Timelines timelines) {
    Sweep sweep =
        new Sweep(
            route,
            timelines,
            new ArrayList<>(),
            timelines.until(),
            new HashMap<>(),
            new HashMap<>(),
            new TreeMap<>());
    sweep.run();
    return sweep;
  }

  private void run() {
    AtomicLong clock = new AtomicLong(since());
    TableSource tables = timelines.following(clock::get);
    Tracer tracer = route.tracer(tables);
    List<StateRecord> changed = List.of();
    int branches = 0;
    for (int traces = 0; ; traces++) {
      Trace trace = tracer.trace();
      add(clock.get(), changed, trace);
      noteDead(clock.get(), tables.read(trace.monitorProbes()));
      note(unmodelled, clock.get(), trace.endingAs(Outcome.UNMODELLED));
      branches += trace.failing().size();
      List<Change> consulted = List.of();
      while (consulted.isEmpty()) {
        Map.Entry<Long, List<Change>> next = timelines.changesAfter(clock.get());
        if (next == null) {
          return;
        }
        clock.set(next.getKey());
        next.getValue().forEach(change -> tracer.forget(change.device()));
        consulted = next.getValue().stream().filter(this::isConsulted).toList();
      }
      if (traces == MAX_TRACES || branches > MAX_BRANCHES) {
        tooLarge.put(clock.get(), consulted.getFirst().device());
        return;
      }
      changed =
          consulted.stream()
              .map(Change::record)
              .filter(Objects::nonNull)
              .sorted(StateRecord.ORDER)
              .toList();
    }
  }

  private boolean isConsulted(Change change) {
    return phases.getLast().switches().contains(change.device())
        || route.monitors().contains(change.device());
  }

  private void add(long time, List<StateRecord> changes, Trace trace) {
    trace.tooLarge().ifPresent(device -> tooLarge.put(time, device));
    // Tables that were never read whole show nothing. Their device is missing instead.
    List<Branch> failing =
        trace.failing().stream()
            .filter(
                branch ->
                    branch.last().searches().isEmpty()
                        || timelines.holdsTables(branch.last().device(), time))
            .toList();
    Set<String> switches = trace.switches();
    Set<String> enders = trace.enders();
    for (Branch branch : failing) {
      if (branch.outcome() == Outcome.LOOP) {
        enders.addAll(branch.at());
      }
    }
    Phase last = phases.isEmpty() ? null : phases.getLast();
    if (last != null && last.switches().equals(switches)) {
      if (failing.isEmpty() && last.failing().isEmpty() && last.enders().equals(enders)) {
        return;
      }
      switches = last.switches();
    }
    phases.add(new Phase(time, changes, failing, switches, enders));
  }

  private void noteDead(long time, List<List<Entry>> events) {
    Set<String> down =
        events.stream()
            .flatMap(List::stream)
            .map(event -> event.tuple().text("device"))
            .collect(Collectors.toSet());
    note(dead, time, down);
  }

  /** From this time on, the spans are open for these devices and no others. */
  private static void note(Map<String, RangeSet<Long>> spans, long time, Set<String> devices) {
    spans.values().forEach(each -> each.remove(Range.atLeast(time)));
    devices.forEach(
        device ->
            spans.computeIfAbsent(device, _ -> TreeRangeSet.create()).add(Range.atLeast(time)));
  }

  /** The same sweep with an earlier end. */
  public Sweep upTo(long end) {
    return new Sweep(
        route,
        timelines,
        phases.stream().filter(phase -> phase.from() <= end).toList(),
        end,
        dead,
        unmodelled,
        tooLarge);
  }

  public Route route() {
    return route;
  }

  public Timelines timelines() {
    return timelines;
  }

  public long since() {
    return timelines.since();
  }

  public long until() {
    return until;
  }

  public List<Phase> phases() {
    return phases;
  }

  /** The first moment after a phase. */
  public long endOf(int phase) {
    return phase + 1 < phases.size() ? phases.get(phase + 1).from() : until + 1;
  }

  public int indexAt(long time) {
    int index = Collections.binarySearch(Lists.transform(phases, Phase::from), time);
    return Math.max(0, index >= 0 ? index : -index - 2);
  }

  /** The phases that overlap {@code [from, to]}. */
  public List<Phase> during(long from, long to) {
    return from > to ? List.of() : phases.subList(indexAt(from), indexAt(to) + 1);
  }

  /** The switches that the packets could reach at some moment of {@code [from, to]}, in order. */
  public Set<String> switches(long from, long to) {
    Set<String> switches = new LinkedHashSet<>();
    Set<String> last = Set.of();
    for (Phase phase : during(from, to)) {
      // Consecutive phases mostly share one set.
      if (!phase.switches().equals(last)) {
        last = phase.switches();
        switches.addAll(last);
      }
    }
    return switches;
  }

  /** When the switch's recording began. */
  long began(String device) {
    return timelines.coverage(device).began();
  }

  /** When a switch was down, with the margins in which it may not have recorded. */
  public RangeSet<Long> silence(String device) {
    RangeSet<Long> excused = TreeRangeSet.create();
    for (Range<Long> span : dead.getOrDefault(device, TreeRangeSet.create()).asRanges()) {
      long from = span.lowerEndpoint() - DEAD_SWITCH_MARGIN;
      if (span.lowerEndpoint() <= until) {
        excused.add(
            span.hasUpperBound()
                ? Range.closedOpen(from, span.upperEndpoint() + DEAD_SWITCH_MARGIN)
                : Range.atLeast(from));
      }
    }
    return excused;
  }

  /**
   * Why one of a switch's streams is unknown at a moment of {@code [from, to]} when it mattered:
   * when the packets could reach the switch, and it was not down.
   */
  public Optional<Reason> unknown(String device, Coverage coverage, long from, long to) {
    if (from > to || coverage.unknownDuring(from, to).isEmpty()) {
      return Optional.empty();
    }
    RangeSet<Long> needed = TreeRangeSet.create();
    for (int i = indexAt(from); i <= indexAt(to); i++) {
      if (phases.get(i).switches().contains(device)) {
        needed.add(Range.closedOpen(phases.get(i).from(), endOf(i)));
      }
    }
    needed.removeAll(silence(device));
    if (diedAfter(device, coverage.completeThrough())) {
      needed.remove(Range.greaterThan(coverage.completeThrough()));
    }
    return needed.subRangeSet(Range.closedOpen(from, to + 1)).asRanges().stream()
        .flatMap(
            span -> coverage.unknownDuring(span.lowerEndpoint(), span.upperEndpoint() - 1).stream())
        .findFirst();
  }

  /**
   * Whether a switch that has been silent for long went down soon after, if only after the window.
   */
  private boolean diedAfter(String device, long mark) {
    long by = mark + DEAD_SWITCH_MARGIN;
    return mark < until
        && until < by
        && by <= timelines.history().now()
        && timelines
            .history()
            .<StateRecord>read(
                route.monitors().stream()
                    .map(
                        monitor ->
                            new Read.Select(
                                monitor,
                                Relations.SWITCH_DOWN,
                                KeyFilter.ALL.where("device", Value.of(device)),
                                mark,
                                by))
                    .toList())
            .stream()
            .flatMap(result -> result.items().stream())
            .anyMatch(record -> record.op().adds());
  }

  /** Notes what the trace lacked in {@code [from, to]}. */
  public void needState(long from, long to, Needs needs) {
    for (String device : switches(from, to)) {
      Coverage coverage = timelines.coverage(device);
      unknown(device, coverage, from, to)
          .ifPresent(
              reason ->
                  needs.add(
                      new Missing(device, reason),
                      reason == Reason.LAGGING ? coverage.completeThrough() : 0));
    }
    unmodelled.forEach(
        (device, spans) -> {
          if (from <= to && spans.intersects(Range.closed(from, to))) {
            needs.add(new Missing(device, Reason.UNMODELLED));
          }
        });
    tooLarge.forEach(
        (time, device) -> {
          if (time <= to) {
            needs.add(new Missing(device, Reason.TOO_LARGE));
          }
        });
  }

  /** Whether the trace lacked nothing in {@code [from, to]}. */
  public boolean knows(long from, long to) {
    Needs needs = new Needs(Long.MAX_VALUE);
    needState(from, to, needs);
    return needs.missing().isEmpty();
  }
}
