package io.fabricwise.diagnosis.answer;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import io.fabricwise.diagnosis.loss.Losses;
import io.fabricwise.diagnosis.loss.Scope;
import io.fabricwise.diagnosis.loss.counts.Probes;
import io.fabricwise.diagnosis.loss.counts.Run;
import io.fabricwise.diagnosis.loss.tables.PathHistory;
import io.fabricwise.diagnosis.loss.tables.Spell;
import io.fabricwise.diagnosis.read.Ancestry;
import io.fabricwise.diagnosis.read.Durations;
import io.fabricwise.diagnosis.read.Known;
import io.fabricwise.diagnosis.read.MissingEvidence;
import io.fabricwise.model.Times;
import io.fabricwise.model.answer.Answer;
import io.fabricwise.model.answer.Loss;
import io.fabricwise.model.answer.RootCause;
import io.fabricwise.model.history.Reason;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What the tables do not show: entries that cannot be modelled, and parts of a data plane that are
 * not recorded. Either may stop packets, unless recorded traffic shows that they arrive.
 */
record BlindSpots(
    List<Answer.Unseen> unseen, List<Answer.Unmodelled> unmodelled, List<Answer.Assumed> assumed) {
  static final int LISTED = 10;

  private static final BlindSpots NONE = new BlindSpots(List.of(), List.of(), List.of());

  static Known<BlindSpots> of(
      Scope scope,
      Ancestry ancestry,
      Losses losses,
      @Nullable Loss loss,
      Answer.Attribution attribution) {
    List<RootCause> causes = attribution.causes();
    long until = losses.span().until();
    Map<Scope.Span, CaveatRecords> read = new HashMap<>();
    Function<Scope.Span, CaveatRecords> during =
        span -> read.computeIfAbsent(span, _ -> new CaveatRecords(scope, ancestry, span));
    LongFunction<CaveatRecords> at = time -> during.apply(new Scope.Span(time, time));
    Losses.Latest latest = losses.latest();
    List<PathHistory.Unmodelled> met =
        latest instanceof Losses.Latest.Fault(Spell spell)
            ? Stream.of(
                    losses.unmodelledFrom(spell.moment(until)),
                    losses.unmodelledBefore(spell),
                    KeylessEntries.during(
                        scope,
                        new Scope.Span(spell.moment(until), until),
                        spell.failingAt(spell.moment(until))))
                .flatMap(List::stream)
                .toList()
            : Stream.concat(
                    losses.unmodelledFrom(losses.span().since()).stream(),
                    KeylessEntries.during(scope, losses.span(), List.of()).stream())
                .toList();
    List<MissingEvidence> lacks = new ArrayList<>();
    met.forEach(each -> lacks.add(MissingEvidence.of(each.device(), Reason.UNMODELLED)));
    List<Answer.Unmodelled> listed = new ArrayList<>(describe(ancestry, met, until));

    Run run =
        latest instanceof Losses.Latest.Unexplained(Run only) ? only : losses.beside().orElse(null);
    Known<BlindSpots> more = Known.fully(NONE);
    if (run != null) {
      long worked =
          scope
              .counts()
              .firstArrival(losses.span().since(), run.began())
              .orElse(scope.paths().began());
      listed.addAll(
          at.apply(until).changes(worked, Math.min(until, run.began() + Durations.PULL_BACK)));
    }
    Instant ended = loss == null ? null : loss.ended();
    if (loss == null || ended != null || (run == null && isPartial(loss))) {
      long good = ended == null ? 0 : Times.of(ended);
      Probes probes = scope.counts().probes();
      if (!scope.counts().showArrival(good, losses.countedUntil())) {
        more = withoutTraffic(scope, at.apply(until), loss, until);
      } else if (probes != null) {
        Scope.Span span = new Scope.Span(Math.max(good, losses.span().since()), until);
        Instant open =
            loss != null && ended == null && isRecent(scope, loss.began()) ? loss.began() : null;
        more = beyondProbes(scope, during.apply(span), probes, span, open);
      }
    }
    listed.addAll(more.value().unmodelled());
    Instant began = loss == null ? null : loss.began();
    if (began != null && causes.stream().anyMatch(RootCause.Entry.class::isInstance)) {
      // What put an entry of unrecorded origin there is probably among these. It may be on a
      // switch that the packets no longer reach.
      listed.addAll(
          during
              .apply(losses.span())
              .changes(
                  losses.span().since(), Math.min(until, Times.of(began) + Durations.PULL_BACK)));
      if (ended == null) {
        lacks.addAll(at.apply(until).unsettled(until));
      }
    }
    lacks.addAll(more.lacks());
    List<Answer.Unseen> unproven = new ArrayList<>();
    if (latest instanceof Losses.Latest.Fault(Spell spell)) {
      unproven.addAll(UnprovenLoss.of(scope, at, losses, spell));
      spell
          .at(spell.moment(until))
          .forEach(leak -> lacks.addAll(scope.counts().expiredProbes(leak, losses.countedUntil())));
      if (loss != null && loss.evidence() == Loss.Evidence.PREDICTED) {
        long moment = spell.moment(until);
        unproven.addAll(at.apply(moment).doubts(loss, moment));
      }
    }
    Probes lost = run == null ? null : scope.counts().probes();
    if (run != null && lost != null) {
      unproven.addAll(
          ProbeReach.outdated(scope, lost, new Scope.Span(Math.min(run.began(), until), until)));
    }

    if (latest instanceof Losses.Latest.Unexplained(Run only)) {
      unproven.addAll(hidingPlaces(scope, ancestry, only, until));
    }

    unproven.addAll(Tenants.overlay(scope));

    lacks.addAll(lacks(unproven));
    Known<List<Answer.Unseen>> unconfirmed =
        UnseenCauses.of(ancestry, losses, loss, causes, attribution.relation());
    unproven.addAll(unconfirmed.value());
    lacks.addAll(unconfirmed.lacks());
    return new Known<>(
        new BlindSpots(
            Stream.concat(unproven.stream(), more.value().unseen().stream())
                .distinct()
                .limit(LISTED)
                .toList(),
            listed.stream().distinct().limit(LISTED).toList(),
            more.value().assumed()),
        lacks);
  }

  /** That nothing explains a loss is known only if all that could is recorded and understood. */
  private static List<Answer.Unseen> hidingPlaces(
      Scope scope, Ancestry ancestry, Run run, long until) {
    Scope.Span span = new Scope.Span(Math.min(run.began(), until), until);
    return new CaveatRecords(scope, ancestry, span)
        .unseen().stream()
            .map(
                part ->
                    new Answer.Unseen(
                        part.devices(), part.part(), "look for the cause in what is not seen"))
            .toList();
  }

  private static boolean isPartial(Loss loss) {
    return loss.share() < 1 || !loss.headers().isEmpty();
  }

  private static boolean isRecent(Scope scope, @Nullable Instant time) {
    return time != null && Times.of(time) > scope.paths().began();
  }

  /**
   * A recorded fault stands without traffic, unless something unseen may be the real trouble. Its
   * end does not: to say that it is over is to say that packets arrive.
   */
  private static Known<BlindSpots> withoutTraffic(
      Scope scope, CaveatRecords caveats, @Nullable Loss loss, long until) {
    List<Answer.Unseen> unseen = caveats.unseen();
    if (unseen.isEmpty()) {
      return Known.fully(NONE);
    }
    Instant ended = loss == null ? null : loss.ended();
    Instant known = loss == null || ended != null ? ended : loss.began();
    boolean recent = isRecent(scope, known);
    long after = recent ? Times.of(requireNonNull(known)) : scope.paths().began();
    List<Answer.Unmodelled> later = caveats.changes(after + Durations.PULL_BACK, until);
    return new Known<>(
        new BlindSpots(unseen, later, List.of()),
        ended != null || !recent || !later.isEmpty() ? lacks(unseen) : List.of());
  }

  /**
   * What the probes that arrived do not speak for.
   *
   * @param openFault when a recorded fault began that goes on. It stands unless a selective entry
   *     is new, or something has changed since that the probes may not have met.
   */
  private static Known<BlindSpots> beyondProbes(
      Scope scope,
      CaveatRecords caveats,
      Probes probes,
      Scope.Span span,
      @Nullable Instant openFault) {
    if (caveats.unseen().isEmpty()) {
      return Known.fully(NONE);
    }
    Known<List<Answer.Unmodelled>> selective = caveats.selective(span, openFault != null);
    List<MissingEvidence> lacks = new ArrayList<>(selective.lacks());
    List<Answer.Unseen> unseen = new ArrayList<>();
    List<Answer.Assumed> assumed = new ArrayList<>();
    if (openFault == null) {
      Known<List<Answer.Unseen>> unlisted = caveats.unlisted(span);
      unseen.addAll(unlisted.value());
      lacks.addAll(unlisted.lacks());
      lacks.addAll(NeighbourCaches.silent(scope, span, caveats));
    }
    if (openFault == null
        || !caveats.changes(Times.of(openFault) + Durations.PULL_BACK, span.until()).isEmpty()) {
      long from = openFault == null ? span.since() : Math.max(span.since(), Times.of(openFault));
      ProbeReach.Ways ways = ProbeReach.ways(scope, probes, span);
      if (openFault == null) {
        assumed.addAll(caveats.assumed(span));
        assumed.addAll(ways.assumed());
      }
      List<Answer.Unseen> unprobed =
          Stream.of(
                  ways.unprobed(),
                  TracedLinks.unprobed(scope, probes, caveats, span.until()),
                  ProbeReach.pause(scope, probes, new Scope.Span(from, span.until())),
                  NeighbourCaches.untried(
                      scope, probes, new Scope.Span(from, span.until()), caveats),
                  ProbeReach.outdated(scope, probes, span))
              .flatMap(List::stream)
              .toList();
      unseen.addAll(unprobed);
      lacks.addAll(lacks(unprobed));
    }
    return new Known<>(new BlindSpots(unseen, selective.value(), assumed), lacks);
  }

  private static List<MissingEvidence> lacks(List<Answer.Unseen> unseen) {
    return unseen.stream()
        .flatMap(part -> part.devices().stream())
        .map(device -> MissingEvidence.of(device, Reason.UNMODELLED))
        .toList();
  }

  private static List<Answer.Unmodelled> describe(
      Ancestry ancestry, List<PathHistory.Unmodelled> met, long until) {
    List<Answer.Unmodelled> described = new ArrayList<>();
    for (PathHistory.Unmodelled each : Iterables.limit(met, LISTED)) {
      described.add(
          Ancestry.found(ancestry.records(Stream.ofNullable(each.entry()).toList())).stream()
              .map(
                  entry ->
                      CaveatRecords.describe(ancestry, entry, entry.tuple() + ": " + each.why()))
              .findFirst()
              .orElse(
                  new Answer.Unmodelled(
                      each.device(),
                      each.why(),
                      RootCause.Change.ADDED,
                      Times.instant(until),
                      null)));
    }
    return described.stream().distinct().toList();
  }
}
