package io.fabricwise.diagnosis.blame;

import io.fabricwise.diagnosis.replay.Change;
import io.fabricwise.diagnosis.replay.Fact;
import io.fabricwise.diagnosis.replay.Moment;
import io.fabricwise.diagnosis.replay.Past;
import io.fabricwise.diagnosis.replay.Place;
import io.fabricwise.diagnosis.replay.Query;
import io.fabricwise.diagnosis.replay.Reads;
import io.fabricwise.diagnosis.replay.World;
import io.fabricwise.diagnosis.spell.Sweep;
import io.fabricwise.diagnosis.trace.Branch;
import io.fabricwise.diagnosis.trace.Findings;
import io.fabricwise.diagnosis.trace.Incident;
import io.fabricwise.diagnosis.trace.Probe;
import io.fabricwise.model.Prefix;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.Relations;
import io.fabricwise.model.Source;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.Value;
import io.fabricwise.model.answer.CauseRelation;
import io.fabricwise.model.answer.Missing;
import io.fabricwise.model.answer.RootCause;
import io.fabricwise.model.history.KeyFilter;
import io.fabricwise.model.history.Reason;
import io.fabricwise.model.packet.Outcome;
import io.fabricwise.rules.forwarding.Decision;
import io.fabricwise.rules.forwarding.HeaderSpace;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Stream;

/** One incident, from the search to the findings and what they rest on. */
final class Case {
  private final Past past;
  private final Reads reads;
  private final Incident incident;
  private final long now;
  private final Set<String> dead;
  private final Bugs bugs;
  private final Trials trials;
  private final CauseSearch search;
  private final Doubts doubts;

  Case(Past past, Incident incident, long now) {
    this.now = now;
    this.past = past;
    this.reads = past.reads();
    this.incident = incident;
    long recent = incident.began() == null ? 0 : incident.began() - Past.CONVERGENCE;
    bugs = new Bugs(past);
    dead = reads.complete(this::deadSwitches);
    Explorer explorer = new Explorer(past, bugs, recent);
    Audit audit = new Audit(past, bugs, recent);
    trials = new Trials(past, incident, explorer);
    Plumbing plumbing = new Plumbing(incident.recordingBegan());
    search = new CauseSearch(past, trials, audit, plumbing, new Onset(past, incident, recent));
    doubts = new Doubts(past, trials, bugs, explorer, audit);
  }

  Findings findings() {
    Findings found = underBothGuesses();
    Set<String> unlocated = past.distrust().unlocated();
    return unlocated.isEmpty() ? found : doubting(found, past.rulebook().appsReading(unlocated));
  }

  /** Where a broken rule's conduct had to be guessed, the opposite guess must name the same. */
  private Findings underBothGuesses() {
    Findings found = search();
    if (past.distrust().guessedAt().isEmpty() || !found.missing().isEmpty()) {
      return found;
    }
    past.distrust().hope();
    trials.forget();
    return search().causes().equals(found.causes())
        ? found
        : doubting(found, past.distrust().guessedAt());
  }

  private static Findings doubting(Findings found, Set<String> apps) {
    return new Findings(
        found.causes(),
        found.relation(),
        false,
        found.neverWorked(),
        found.branches(),
        found.proof(),
        found.untried(),
        Stream.concat(
                found.missing().stream(),
                apps.stream().map(app -> new Missing(app, Reason.UNRECORDED)))
            .distinct()
            .toList());
  }

  private Findings search() {
    // Asked for now, these reads travel with the search's first batch.
    reads.attempt(this::firstStateUntil);
    Solution solution;
    try {
      solution = search.solve();
    } catch (Reads.TooLarge e) {
      // A search over stale state can wander. What it lacked says more than where it stopped.
      List<Missing> lacking =
          reads.complete(() -> unknown(past.moment().devicesRead(), past.time()));
      if (lacking.isEmpty()) {
        throw e;
      }
      return Findings.none(lacking);
    }
    if (solution.causes().isEmpty()) {
      return withoutCause(solution);
    }
    long firstState = reads.complete(this::firstStateUntil);
    boolean neverWorked =
        solution.causes().stream().allMatch(undo -> undo.change().time() <= firstState);
    Findings found =
        findings(neverWorked ? withNarrowLines(solution, firstState) : solution, neverWorked);
    Set<String> doubted = doubts.about(solution, withoutRepaired(solution));
    return doubted.isEmpty() ? found : doubting(found, doubted);
  }

  /**
   * With nothing missing, a rule that is known to be untrue may be why no replay ended the loss. So
   * may a premise that could not be looked for.
   */
  private Findings withoutCause(Solution solution) {
    Findings none = Findings.none(List.copyOf(reads.complete(() -> missing(solution))));
    Set<String> doubted = doubts.brokenApps();
    doubted.addAll(doubts.unsearched(solution));
    if (!none.missing().isEmpty() || doubted.isEmpty()) {
      return none;
    }
    List<Missing> unread = reads.complete(() -> unknown(incident.trace().switches(), past.time()));
    return unread.isEmpty() ? doubting(none, doubted) : Findings.none(unread);
  }

  private Findings findings(Solution solution, boolean neverWorked) {
    List<World> worlds = solution.proofs().stream().map(Trial::world).toList();
    boolean confirmed =
        !worlds.isEmpty()
            && solution.proofs().stream()
                .allMatch(proof -> proof.trace().endingAs(Outcome.UNMODELLED).isEmpty())
            && worlds.stream().allMatch(World::isCertain)
            && solution.proofs().stream().noneMatch(this::presumesRoom)
            && !meetsUndeclaredApp(solution);
    SortedSet<Missing> missing = reads.complete(() -> missing(solution));
    Set<RootCause> causes = new LinkedHashSet<>();
    Set<Branch> branches = new LinkedHashSet<>();
    Set<RecordId> proof = new LinkedHashSet<>();
    for (Trial.Undo undo : withoutRepaired(solution)) {
      RootCause cause = Naming.of(past, undo.candidate(), worlds);
      causes.add(cause);
      if (cause instanceof RootCause.Entry entry) {
        missing.add(new Missing(entry.device(), Reason.UNRECORDED));
      }
      incident.trace().failing().stream()
          .filter(branch -> branch.site().equals(undo.branch().site()))
          .findFirst()
          .ifPresentOrElse(branches::add, () -> proof.addAll(lastEntries(undo.branch())));
      proof.addAll(reads.complete(() -> proof(undo, worlds)));
    }
    return new Findings(
        causes.stream().sorted(RootCause.ORDER).toList(),
        causes.size() == 1 ? CauseRelation.SINGLE : solution.relation(),
        confirmed,
        neverWorked,
        List.copyOf(branches),
        List.copyOf(proof),
        doubts.untried(solution),
        List.copyOf(missing));
  }

  /** Whether a replay's packets use a route that a full table might have refused. */
  private boolean presumesRoom(Trial proof) {
    List<Fact> replayed = new ArrayList<>();
    for (List<Decision> decisions : proof.trace().ways().values()) {
      for (Decision hop : decisions) {
        hop.matched().stream()
            .filter(entry -> entry.id() == null && entry.tuple().relation().equals(Relations.ROUTE))
            .forEach(entry -> replayed.add(new Fact(hop.device(), entry.tuple(), null)));
      }
    }
    Set<Fact> doubtful = new HashSet<>();
    reads.<Fact>completeEach(
        new LinkedHashSet<>(replayed),
        route -> {
          if (proof.world().mightRefuse(route)) {
            doubtful.add(route);
          }
        });
    return !doubtful.isEmpty();
  }

  /**
   * For an app without rules, undoing a failure that is long over may only stand in for what a
   * sound app would have done at its repair.
   */
  private List<Trial.Undo> withoutRepaired(Solution solution) {
    if (solution.relation() != CauseRelation.EACH_SUFFICIENT || !meetsUndeclaredApp(solution)) {
      return solution.causes();
    }
    List<Trial.Undo> lasting =
        reads.complete(
            () -> solution.causes().stream().filter(undo -> !isRepaired(undo.change())).toList());
    return lasting.isEmpty() ? solution.causes() : lasting;
  }

  private boolean meetsUndeclaredApp(Solution solution) {
    return solution.steps().stream().anyMatch(step -> trials.candidates(step).undeclared());
  }

  private boolean isRepaired(Change change) {
    StateRecord record = change.record();
    return record.source() instanceof Source.Event && past.moment().at(Place.of(record)) == null;
  }

  /** A fault that another one hides is on no recorded branch, but its entries are recorded. */
  private static List<RecordId> lastEntries(Branch branch) {
    return branch.last().entries().stream()
        .map(each -> each.id())
        .filter(Objects::nonNull)
        .toList();
  }

  private List<RecordId> proof(Trial.Undo undo, List<World> worlds) {
    World alone = new World(past, List.of(undo.change()));
    List<RecordId> proof = new ArrayList<>();
    reads.<StateRecord>each(
        undo.removals(),
        removal -> {
          if (alone.descends(removal)) {
            proof.add(removal.id());
          }
        });
    proof.addAll(undo.candidate().trail());
    Naming.rule(past, undo.change(), undo.candidate().rules(), worlds).stream()
        .flatMap(rule -> rule.texts().stream())
        .filter(text -> undo.change().equals(text.deploy()))
        .forEach(text -> proof.add(text.record().id()));
    return proof;
  }

  private Solution withNarrowLines(Solution solution, long firstState) {
    if (solution.proofs().isEmpty() || solution.relation() == CauseRelation.EACH_SUFFICIENT) {
      return solution;
    }
    List<Trial.Undo> causes = new ArrayList<>(solution.causes());
    List<Trial> proofs = new ArrayList<>(solution.proofs());
    for (Trial.Undo undo : NarrowMatch.find(past, incident)) {
      Trial trial = trials.run(List.of(undo));
      if (undo.change().time() <= firstState && trial.delivered()) {
        causes.add(undo);
        proofs.add(trial);
      }
    }
    return new Solution(causes, CauseRelation.JOINT, proofs, solution.steps());
  }

  /**
   * The devices whose unknown state could change the answer. Ancestors of the failing branches
   * always could. A device that is merely behind could only if a replay that ends the loss needed
   * it, since whatever else it did would show on the switches; or if no such replay was found.
   */
  private SortedSet<Missing> missing(Solution solution) {
    SortedSet<Missing> missing = new TreeSet<>();
    Set<String> devices = new TreeSet<>(bugs.undecided());
    for (Trial step : solution.steps()) {
      Candidates candidates = trials.candidates(step);
      missing.addAll(candidates.missing());
      if (solution.proofs().isEmpty()) {
        devices.addAll(candidates.devices());
        devices.addAll(step.trace().switches());
      }
    }
    for (Trial proof : solution.proofs()) {
      devices.addAll(proof.world().consulted());
      devices.addAll(proof.trace().switches());
      proof
          .trace()
          .endingAs(Outcome.UNMODELLED)
          .forEach(device -> missing.add(new Missing(device, Reason.UNMODELLED)));
    }
    // The trace has answered for the living switches that the packets really reach.
    devices.removeIf(
        device -> incident.trace().switches().contains(device) && !dead.contains(device));
    long since = solution.proofs().isEmpty() ? 0 : past.time();
    missing.addAll(unknown(devices, since));
    int size =
        solution.proofs().stream()
            .mapToInt(proof -> proof.undone().size())
            .min()
            .orElse(Integer.MAX_VALUE);
    reads.<Trial>each(
        trials.failed().stream().filter(trial -> trial.undone().size() <= size).toList(),
        trial -> missing.addAll(leftOpenBy(trial)));
    return missing;
  }

  /**
   * A replay that loses packets only by way of switches that cannot be read has ruled nothing out.
   */
  private List<Missing> leftOpenBy(Trial trial) {
    Set<String> recorded = incident.trace().switches();
    List<List<String>> detours =
        trial.trace().failing().stream()
            .map(
                branch ->
                    branch.hops().stream()
                        .map(Decision::device)
                        .filter(device -> !recorded.contains(device))
                        .toList())
            .toList();
    if (detours.stream().anyMatch(List::isEmpty)) {
      return List.of();
    }
    List<Missing> unknown = unknown(detours.stream().flatMap(List::stream).toList(), past.time());
    List<String> dark = unknown.stream().map(Missing::device).toList();
    return detours.stream().anyMatch(detour -> Collections.disjoint(detour, dark))
        ? List.of()
        : unknown;
  }

  /** A dead switch is silent. A replay that revives it still needs what it said while alive. */
  private List<Missing> unknown(Collection<String> devices, long since) {
    return past.moment().unknown(devices, since).stream()
        .filter(
            missing ->
                missing.reason() != Reason.LAGGING
                    || !(dead.contains(missing.device()) || wasDying(missing.device())))
        .toList();
  }

  /** Whether a switch went down just after the moment. Its last mark comes a little before that. */
  private boolean wasDying(String device) {
    long by = past.time() + Sweep.DEAD_SWITCH_MARGIN;
    if (by > now) {
      return false;
    }
    Moment later = new Moment(reads, by, null);
    KeyFilter it = KeyFilter.ALL.where("device", Value.of(device));
    return incident.trace().monitorProbes().stream()
        .map(probe -> new Query(probe.device(), Relations.SWITCH_DOWN, it))
        .flatMap(query -> later.versions(query, past.time(), false).stream())
        .anyMatch(event -> event.op().adds());
  }

  private Set<String> deadSwitches() {
    Set<String> dead = new HashSet<>();
    reads.<Probe>each(
        incident.trace().monitorProbes(),
        probe ->
            past.moment()
                .select(new Query(probe.device(), Relations.SWITCH_DOWN, KeyFilter.ALL))
                .forEach(down -> dead.add(Objects.toString(down.tuple().find("device")))));
    return dead;
  }

  /** The first recorded state is all that came before the source switch could route the pair. */
  private long firstStateUntil() {
    HeaderSpace headers = incident.headers();
    String source = incident.trace().failing().getFirst().hops().getFirst().device();
    SortedSet<Long> times = new TreeSet<>();
    reads.<Prefix>each(
        List.of(headers.src(), headers.dst()),
        prefix ->
            past
                .moment()
                .versions(
                    new Query(source, Relations.ROUTE, KeyFilter.ALL.overlaps("dst", prefix)),
                    0,
                    false)
                .stream()
                .limit(1)
                .forEach(first -> times.add(first.time())));
    boolean expired =
        past.moment().unknown(source, 0).filter(why -> why.reason() == Reason.EXPIRED).isPresent();
    return times.isEmpty() || expired ? incident.recordingBegan() : times.first();
  }
}
