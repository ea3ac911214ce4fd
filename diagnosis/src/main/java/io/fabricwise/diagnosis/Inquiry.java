package io.fabricwise.diagnosis;

import io.fabricwise.diagnosis.proof.Ancestry;
import io.fabricwise.diagnosis.proof.Proof;
import io.fabricwise.diagnosis.spell.Convergence;
import io.fabricwise.diagnosis.spell.HiddenTransients;
import io.fabricwise.diagnosis.spell.Leak;
import io.fabricwise.diagnosis.spell.Marks;
import io.fabricwise.diagnosis.spell.Needs;
import io.fabricwise.diagnosis.spell.Route;
import io.fabricwise.diagnosis.spell.Spell;
import io.fabricwise.diagnosis.spell.Sweep;
import io.fabricwise.diagnosis.trace.Branch;
import io.fabricwise.diagnosis.trace.CauseFinder;
import io.fabricwise.diagnosis.trace.Findings;
import io.fabricwise.diagnosis.trace.Incident;
import io.fabricwise.diagnosis.trace.Site;
import io.fabricwise.diagnosis.trace.TableSource;
import io.fabricwise.diagnosis.trace.Trace;
import io.fabricwise.diagnosis.trace.WorkingFlow;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.Source;
import io.fabricwise.model.Times;
import io.fabricwise.model.answer.Answer;
import io.fabricwise.model.answer.CauseRelation;
import io.fabricwise.model.answer.Lagging;
import io.fabricwise.model.answer.Loss;
import io.fabricwise.model.answer.Missing;
import io.fabricwise.model.answer.Paths;
import io.fabricwise.model.answer.Question;
import io.fabricwise.model.answer.RootCause;
import io.fabricwise.model.answer.Verdict;
import io.fabricwise.model.answer.Vertex;
import io.fabricwise.model.answer.Window;
import io.fabricwise.model.history.Reason;
import io.fabricwise.model.packet.RackPair;
import io.fabricwise.rules.forwarding.Decision;
import io.fabricwise.rules.forwarding.Entry;
import io.fabricwise.rules.forwarding.HeaderSpace;
import io.fabricwise.rules.forwarding.Ports;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One "why" question: finds the latest loss, asks for its causes, and puts the answer together. */
final class Inquiry {
  /** The way back is broken if it lost packets at one site for all of this time. */
  private static final long WAY_BACK_SPAN = 2 * Times.SECOND;

  private final Marks history;
  private final CauseFinder finder;
  private final Question question;
  private final Scope scope;
  private final Ancestry ancestry;

  Inquiry(Marks history, CauseFinder finder, Question question, Scope scope) {
    this.history = history;
    this.finder = finder;
    this.question = question;
    this.scope = scope;
    ancestry = new Ancestry(history);
  }

  static Answer unplaced(Scope.Unplaced unplaced) {
    return withoutProof(
        Verdict.UNKNOWN,
        List.of(unplaced.missing()),
        List.of(),
        unplaced.window(),
        unplaced.racks(),
        null,
        Answer.Context.NONE);
  }

  private static Answer withoutProof(
      Verdict verdict,
      List<Missing> missing,
      List<Lagging> lagging,
      Window window,
      RackPair racks,
      @Nullable Loss loss,
      Answer.Context context) {
    return new Answer(
        verdict, missing, lagging, window, racks, loss, List.of(), null, false, null, List.of(),
        null, context, List.of(), List.of(), List.of());
  }

  Answer answer() {
    return scope.attempt(
        history,
        (sweep, needs) ->
            attempt(
                new Convergence(history, ancestry, sweep, scope.inventory().controlPlane())
                    .withWholeRepairs(needs),
                needs));
  }

  private @Nullable Answer attempt(Sweep sweep, Needs needs) {
    sweep.needState(sweep.until(), sweep.until(), needs);
    if (needs.canEndBefore(sweep.until())) {
      return null;
    }
    Losses losses = new Losses(history, ancestry, scope, sweep, needs);
    losses.need(needs);
    if (needs.canEndBefore(sweep.until())) {
      return null;
    }
    Optional<Spell> fault = losses.latestFault();
    if (fault.isPresent()) {
      return diagnose(sweep, losses, fault.get(), needs);
    }
    Loss loss = losses.latestUnexplained(needs).orElse(null);
    List<Missing> missing = waitFor(needs.missing(), needs);
    Verdict verdict =
        !missing.isEmpty()
            ? Verdict.UNKNOWN
            : loss == null ? Verdict.NO_FAULT : Verdict.UNEXPLAINED;
    return withoutProof(
        verdict,
        missing,
        scope.lagging(history, touched(sweep), missing, sweep.until()),
        Window.of(sweep.since(), sweep.until()),
        scope.ends().pair(),
        loss,
        losses.context(verdict == Verdict.NO_FAULT ? wayBack(sweep.until()) : null, List.of()));
  }

  /** Lets the window end earlier for those of the missing devices that are only a little behind. */
  private List<Missing> waitFor(List<Missing> lacking, Needs needs) {
    history.including(lacking.stream().map(Missing::device).toList(), scope.until());
    for (Missing missing : lacking) {
      boolean behind = missing.reason() == Reason.LAGGING || missing.reason() == Reason.IN_FLIGHT;
      needs.add(missing, behind ? history.mark(missing.device()) : 0);
    }
    history.unreachable().forEach(needs::add);
    return needs.missing();
  }

  /** The switches on the branches, and the dead ones that they ended at. */
  private static Set<String> touched(Sweep sweep) {
    Set<String> devices = sweep.switches(sweep.since(), sweep.until());
    sweep
        .phases()
        .forEach(
            phase ->
                phase.failing().stream()
                    .map(branch -> branch.last().next())
                    .filter(Objects::nonNull)
                    .forEach(devices::add));
    return devices;
  }

  private Answer diagnose(Sweep sweep, Losses losses, Spell spell, Needs needs) {
    long moment = spell.moment(sweep.until());
    WorkingFlows flows = new WorkingFlows(history, scope, sweep);
    Set<Site> unused = new HashSet<>(losses.unusedSites());
    Long began = flows.began(spell, unused);
    Set<Site> harmless = losses.transientAt(moment);
    harmless.addAll(unused);
    HiddenTransients hidden =
        new HiddenTransients(
            history, ancestry, sweep, scope.inventory().controlPlane(), moment, needs);
    Incident.Retracer retracer = retracer(sweep, hidden, spell.sitesAt(moment), harmless);
    Trace whole = retracer.over(retracer.recordedAt(moment));
    Set<Site> sites = spell.sitesAt(moment);
    Trace trace =
        whole.ignoring(
            whole.failing().stream()
                .map(Branch::site)
                .filter(site -> !sites.contains(site))
                .collect(Collectors.toSet()));

    Optional<WorkingFlow> working = flows.choose(question.working(), trace, began, moment);
    Findings findings =
        finder.find(
            history,
            new Incident(
                scope.route().headers(),
                began,
                moment,
                scope.recordingBegan(),
                trace,
                working,
                scope.inventory().controllers(),
                retracer));

    Optional<Spell> remainder =
        Repairs.afterEarlierOne(history, ancestry, spell, moment, findings.causes());
    if (remainder.isPresent() && remainder.get().moment(sweep.until()) > moment) {
      return diagnose(sweep, losses, remainder.get(), needs);
    }
    List<RootCause> causes = findings.causes().stream().sorted(RootCause.ORDER).toList();
    List<Branch> shown =
        findings.branches().isEmpty() ? trace.failing().subList(0, 1) : findings.branches();
    List<RecordId> failingRoots =
        Stream.concat(
                shown.stream().flatMap(branch -> branch.records().stream()),
                findings.proof().stream())
            .distinct()
            .toList();
    List<RecordId> workingRoots = working.map(flow -> flow.branch().records()).orElse(List.of());
    Proof proof =
        ancestry.close(
            Stream.of(failingRoots, workingRoots, causes.stream().map(RootCause::vertex).toList())
                .flatMap(List::stream)
                .toList());
    boolean tablesKnown = needs.missing().isEmpty();
    working.ifPresent(flow -> flows.need(flow, needs));
    List<Missing> missing =
        waitFor(
            Stream.concat(findings.missing().stream(), proof.missing().stream()).toList(), needs);

    Set<String> touched = touched(sweep);
    for (Vertex vertex : proof.vertices()) {
      touched.add(vertex.device());
      if (vertex.source() instanceof Source.Event event
          && event.event().equals(Source.Event.SWITCH_DOWN)) {
        touched.addAll(event.devices());
      }
    }
    Loss loss = losses.describe(spell, began);
    boolean confirmed = findings.confirmed() && tablesKnown && !causes.isEmpty();
    return new Answer(
        verdict(findings, missing),
        missing,
        scope.lagging(history, touched, missing, sweep.until()),
        Window.of(sweep.since(), sweep.until()),
        scope.ends().pair(),
        loss,
        causes,
        causes.isEmpty() ? null : causes.size() == 1 ? CauseRelation.SINGLE : findings.relation(),
        confirmed,
        confirmed ? loss.share() : null,
        causes.isEmpty()
            ? List.of()
            : chain(proof, causes.getFirst().vertex(), shown, findings.proof()),
        paths(shown.getFirst(), moment, working.orElse(null)),
        losses.context(null, findings.untried()),
        failingRoots,
        workingRoots,
        proof.vertices());
  }

  private Incident.Retracer retracer(
      Sweep sweep, HiddenTransients hidden, Set<Site> faulty, Set<Site> harmless) {
    return new Incident.Retracer() {
      @Override
      public Trace over(TableSource tables) {
        Trace trace = scope.route().tracer(tables).trace().ignoring(harmless);
        return trace.ignoring(
            trace.failing().stream()
                .filter(branch -> !faulty.contains(branch.site()) && hidden.include(branch))
                .map(Branch::site)
                .collect(Collectors.toSet()));
      }

      @Override
      public TableSource recordedAt(long time) {
        return sweep.timelines().at(time);
      }
    };
  }

  private static Verdict verdict(Findings findings, List<Missing> missing) {
    if (findings.causes().isEmpty()) {
      return missing.isEmpty() ? Verdict.UNEXPLAINED : Verdict.UNKNOWN;
    }
    return findings.neverWorked() ? Verdict.NEVER_WORKED : Verdict.CAUSE;
  }

  /**
   * Ends at the entry that drops if the cause leads there, and else at the removal of what is
   * missing.
   */
  private static List<RecordId> chain(
      Proof proof, RecordId cause, List<Branch> branches, List<RecordId> removals) {
    List<RecordId> ends = new ArrayList<>();
    branches.forEach(branch -> ends.addAll(ids(branch.last()).reversed()));
    ends.addAll(removals);
    branches.forEach(branch -> ends.addAll(branch.records().reversed()));
    ends.remove(cause);
    List<RecordId> chain = proof.chain(cause, ends);
    return chain.isEmpty() ? List.of(cause) : chain;
  }

  private static List<RecordId> ids(Decision hop) {
    return hop.entries().stream().map(Entry::id).filter(Objects::nonNull).toList();
  }

  private static Paths paths(Branch failing, long moment, @Nullable WorkingFlow working) {
    if (working == null) {
      return new Paths(way(failing, moment), null, null, null);
    }
    Map<String, Decision> good = new HashMap<>();
    working.branch().hops().forEach(hop -> good.put(hop.device(), hop));
    Decision parting =
        failing.hops().stream()
            .filter(
                hop -> {
                  Decision other = good.get(hop.device());
                  return other != null
                      && (hop.outcome() != other.outcome()
                          || !Objects.equals(hop.next(), other.next()));
                })
            .findFirst()
            .orElse(failing.last());
    return new Paths(
        way(failing, moment),
        way(working.branch(), working.time()),
        working.basis(),
        parting.device());
  }

  private static Paths.Way way(Branch branch, long time) {
    return new Paths.Way(
        branch.headers().toString(), Times.instant(time),
        branch.hops().stream()
                .map(hop -> new Paths.Step(hop.device(), ids(hop), hop.next()))
                .toList(),
            branch.outcome());
  }

  /**
   * Replies go to the sender's port, which is not known, so a leak on some ports only does not
   * count.
   */
  private @Nullable Loss wayBack(long until) {
    HeaderSpace there = scope.route().headers();
    Route back =
        scope
            .inventory()
            .route(
                new Inventory.Ends(/* src= */ scope.ends().dst(), /* dst= */ scope.ends().src()),
                new HeaderSpace(/* src= */ there.dst(), /* dst= */ there.src(), Ports.all()));
    Sweep sweep = back.sweep(history, until - WAY_BACK_SPAN, until);
    List<Branch> broken =
        sweep.phases().getLast().failing().stream()
            .filter(branch -> branch.headers().ports() instanceof Ports.AllBut)
            .filter(
                branch ->
                    sweep.phases().stream()
                        .allMatch(
                            phase ->
                                phase.failing().stream()
                                    .anyMatch(each -> each.site().equals(branch.site()))))
            .toList();
    return broken.isEmpty() || !sweep.knows(until, until)
        ? null
        : Losses.loss(
            broken, Losses.share(broken), null, Leak.OPEN, Loss.Evidence.PREDICTED, back.headers());
  }
}
