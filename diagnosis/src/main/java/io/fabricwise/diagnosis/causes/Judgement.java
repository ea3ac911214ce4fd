package io.fabricwise.diagnosis.causes;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableSet;
import io.fabricwise.diagnosis.compare.TreeComparison.Divergence;
import io.fabricwise.diagnosis.control.Change;
import io.fabricwise.diagnosis.control.ControlHistory;
import io.fabricwise.diagnosis.control.Grounds;
import io.fabricwise.diagnosis.control.Query;
import io.fabricwise.diagnosis.control.RecordedState;
import io.fabricwise.diagnosis.control.Rulebook;
import io.fabricwise.diagnosis.read.Durations;
import io.fabricwise.diagnosis.replay.Counterfactual;
import io.fabricwise.diagnosis.replay.SwitchDifferences;
import io.fabricwise.diagnosis.trace.Branch;
import io.fabricwise.diagnosis.trace.Findings;
import io.fabricwise.diagnosis.trace.Incident;
import io.fabricwise.diagnosis.trace.LostBranches;
import io.fabricwise.diagnosis.trace.Site;
import io.fabricwise.diagnosis.trace.Trace;
import io.fabricwise.diagnosis.trace.WorkingFlow;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.Relations;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.answer.RootCause;
import io.fabricwise.model.history.Coverage;
import io.fabricwise.model.history.DeviceMemory;
import io.fabricwise.model.history.Forgotten;
import io.fabricwise.model.packet.Outcome;
import io.fabricwise.rules.forwarding.Decision;
import io.fabricwise.rules.forwarding.Entry;
import io.fabricwise.rules.forwarding.HeaderSpace;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * One search's confirmed cause of an outage, for the questions about its other moments.
 *
 * <p>It holds for a moment if the rules and the failing branch are the same there, and none of the
 * search's {@link Grounds} changes in between, but for remarks. That spares following the leads,
 * running the rules and weighing the statements. The asker still traces each replay itself, since
 * any switch on the way may have changed, and its own window says what counts as loss. Safe for
 * many threads.
 */
final class Judgement {
  /** It has no moment, and nothing that a new tag would change. */
  record Outage(
      HeaderSpace headers,
      long began,
      long recordingBegan,
      Optional<WorkingFlow> working,
      List<Tuple> controllers) {
    /**
     * Empty unless the moment's own causes are wanted. A record from just before a young loss may
     * cite a later one, which only a whole search sees.
     */
    static Optional<Outage> of(Incident it) {
      Long began = it.began();
      return began == null || it.asked() != it.moment() || it.moment() - began < YOUNG
          ? Optional.empty()
          : Optional.of(
              new Outage(it.headers(), began, it.recordingBegan(), it.working(), it.controllers()));
    }
  }

  /** The replay of one undo, and where it lost packets. */
  private record Replay(
      Change undone, SwitchDifferences differences, Set<String> switches, List<Site> lost) {}

  /** The moments at which the grounds are known to be as the search found them. */
  private record Span(long from, long through, boolean isWidest) {}

  private static final long YOUNG = Durations.CLOCK_SKEW / 2;

  private final Findings findings;
  private final Rulebook rulebook;
  private final List<Site> sites;
  private final List<Replay> replays;
  private final Set<Query> inputs;
  private final Map<String, Coverage> pasts;
  private final long earliest;

  // Threads may race here. The loser's span is true too.
  private volatile Span checked;

  private Judgement(
      ControlHistory past,
      Incident incident,
      Findings findings,
      List<Replay> replays,
      Map<String, Coverage> pasts) {
    this.findings = findings.with(Findings.Undoing.NONE);
    this.replays = replays;
    this.pasts = pasts;
    rulebook = past.rulebook();
    sites = sitesOf(incident.trace());
    inputs = ImmutableSet.copyOf(past.reads().grounds().keys());
    earliest = past.reads().grounds().earliest();
    checked = new Span(past.time(), past.time(), false);
  }

  /** Empty unless one line or event is the cause, and nothing was late, unknown or guessed. */
  static Optional<Judgement> of(
      ControlHistory past, Incident incident, Trials trials, Findings findings) {
    List<Trial> traced = trials.onlySingleUndos().orElse(List.of());
    if (!findings.confirmed()
        || findings.neverWorked()
        || findings.causes().size() != 1
        || findings.branches().size() != 1
        || !findings.missing().isEmpty()
        || !findings.takenBack().isEmpty()
        || past.deviations().revision() != 0
        || past.reads().grounds().earliest() > past.time()
        || past.rulebook().apps().stream().anyMatch(app -> app.texts().isEmpty())
        || traced.stream().filter(Trial::delivered).count() != 1
        || !traced.stream().allMatch(trial -> trial.last().change() instanceof Change.Edit)) {
      return Optional.empty();
    }
    Map<String, Coverage> pasts = new HashMap<>();
    Set<String> read = new HashSet<>(past.state().devicesRead());
    for (String device : past.reads().grounds().devices()) {
      // A device's memory is given only where the history shows what it recorded. And an answer has
      // to say that it asked for what is forgotten.
      DeviceMemory memory = past.reads().memory(device, past.time());
      if (memory == null
          || !memory.coverage().forgotten().equals(Forgotten.NOTHING)
          || (read.contains(device) && past.state().unknown(device, past.time()).isPresent())) {
        return Optional.empty();
      }
      pasts.put(device, memory.coverage());
    }
    List<Replay> replays =
        traced.stream()
            .map(
                trial ->
                    new Replay(
                        trial.last().change(),
                        trial.world().onSwitches(),
                        trial.trace().switches(),
                        sitesOf(trial.trace())))
            .toList();
    return Optional.of(new Judgement(past, incident, findings, replays, pasts));
  }

  private static List<Site> sitesOf(Trace trace) {
    return trace.failing().stream().map(Branch::site).toList();
  }

  /** About how many keys it keeps in memory. */
  int size() {
    return inputs.size()
        + pasts.size()
        + sites.size()
        + replays.stream().mapToInt(it -> it.differences().size()).sum();
  }

  /** What a search would find; empty if that may be something else. */
  Optional<Findings> findingsFor(
      ControlHistory past, Incident incident, BiFunction<Branch, Branch, List<Divergence>> align) {
    Branch branch = incident.trace().failing().getFirst();
    if (!rulebook.equals(past.rulebook())
        || !sites.equals(sitesOf(incident.trace()))
        || !isSameWay(findings.branches().getFirst(), branch)
        || !past.reads().complete(() -> groundsHold(past, requireNonNull(incident.began())))) {
      return Optional.empty();
    }
    Trace cured = null;
    for (Replay replay : replays) {
      Trace trace = repeat(replay, past, incident);
      if (trace == null) {
        return Optional.empty();
      }
      cured = trace.delivered() ? trace : cured;
    }
    Trace without = requireNonNull(cured);
    RootCause cause = findings.causes().getFirst();
    return Optional.of(
        new Findings(
            past.time(),
            findings.causes(),
            findings.relation(),
            true,
            false,
            List.of(branch),
            findings.proof(),
            findings.untried(),
            List.of(),
            findings
                .differential()
                .map(
                    known ->
                        CauseReport.differential(
                            align.apply(branch, incident.working().orElseThrow().branch()),
                            known.causes())),
            List.of(),
            List.of(),
            undone ->
                Optional.of(LostBranches.of(undone.test(cause) ? without : incident.trace()))));
  }

  /** A route's versions are among the inputs. Any other entry has to be the very same. */
  private static boolean isSameWay(Branch one, Branch other) {
    return one.hops().stream()
        .map(Judgement::withoutRouteIds)
        .toList()
        .equals(other.hops().stream().map(Judgement::withoutRouteIds).toList());
  }

  private static List<Object> withoutRouteIds(Decision hop) {
    List<Entry> entries = hop.entries();
    entries.replaceAll(it -> it.tuple().relation().equals(Relations.ROUTE) ? it.withoutId() : it);
    return List.of(hop.device(), hop.part(), hop.searches(), entries);
  }

  private boolean groundsHold(ControlHistory past, long began) {
    Span known = checked;
    long moment = past.time();
    if (moment < known.from() || !haveSamePast(past.state(), began)) {
      return false;
    } else if (moment <= known.through()) {
      return true;
    }
    // The first check goes back to the loss's beginning, for those who ask about an earlier moment.
    long since = known.isWidest() ? known.through() : began - 1;
    List<StateRecord> edits = new ArrayList<>();
    past.reads().<Query>each(inputs, keys -> edits.addAll(past.edits(keys, since, this::counts)));
    long last = edits.stream().mapToLong(StateRecord::time).reduce(since, Math::max);
    if (last > known.through()) {
      return false;
    }
    checked = new Span(known.isWidest() ? known.from() : Math.max(last, earliest), moment, true);
    return true;
  }

  private boolean haveSamePast(RecordedState state, long began) {
    return state
        .reads()
        .filter(
            pasts.keySet(),
            device -> {
              Coverage then = requireNonNull(pasts.get(device));
              Coverage now = state.coverageOf(device);
              return !now.hasSamePast(then)
                  || !now.holes().equals(then.holes())
                  || !now.isUnbroken(began - 1, state.time());
            })
        .isEmpty();
  }

  /** The findings name some versions, and one that a deploy set off may show a bug. */
  private boolean counts(StateRecord version) {
    return findings.proof().contains(version.id())
        || findings.causes().getFirst().vertex().equals(version.id())
        || (!version.causes().isEmpty()
            && version.causes().getFirst() instanceof RecordId trigger
            && rulebook.describes(trigger));
  }

  /** Null unless it goes as the search's did. */
  private @Nullable Trace repeat(Replay replay, ControlHistory past, Incident incident) {
    Counterfactual world =
        new Counterfactual(past, List.of(replay.undone()))
            .forFewSwitches()
            .assuming(replay.differences());
    Trace trace = incident.retracer().over(world);
    Set<String> switches = new HashSet<>(incident.trace().switches());
    switches.addAll(trace.switches());
    RecordedState state = past.state();
    boolean same =
        trace.tooLarge().isEmpty()
            && replay.lost().equals(sitesOf(trace))
            && replay.switches().equals(trace.switches())
            && trace.endingAs(Outcome.UNMODELLED).isEmpty()
            && past.deviations().revision() == 0
            && past.deviations().unlocated().isEmpty()
            && world.reliance().isCertain(past.deviations())
            && inputs.containsAll(world.reliance().queries())
            && past.reads()
                .complete(
                    () ->
                        past.reads().filter(switches, state::hasFullTable).isEmpty()
                            && state.unknown(switches, past.time()).isEmpty()
                            && state.areUnbroken(switches, requireNonNull(incident.began()) - 1))
            && UnseenLinks.crossedBy(trace, incident.trace()).isEmpty();
    return same ? trace : null;
  }
}
