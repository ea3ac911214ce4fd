package io.fabricwise.diagnosis.trigger;

import static java.util.Objects.requireNonNull;

import io.fabricwise.diagnosis.control.DeviceKey;
import io.fabricwise.diagnosis.loss.tables.Origins;
import io.fabricwise.diagnosis.read.Ancestry;
import io.fabricwise.diagnosis.read.Ancestry.Link;
import io.fabricwise.diagnosis.read.Durations;
import io.fabricwise.diagnosis.read.Known;
import io.fabricwise.diagnosis.read.Lack;
import io.fabricwise.diagnosis.read.Marks;
import io.fabricwise.diagnosis.trace.Incident;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.Relations;
import io.fabricwise.model.Source;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.Times;
import io.fabricwise.model.answer.Missing;
import io.fabricwise.model.answer.RootCause;
import io.fabricwise.model.history.Reason;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds the triggers of one question's losses. */
public final class Triggers {
  /** The record with which the packets came to be lost, and the end of its chain of triggers. */
  private record Turn(TableStep step, StateRecord record, Link origin) {}

  private final Marks history;
  private final Ancestry ancestry;

  public Triggers(Marks history, Ancestry ancestry) {
    this.history = history;
    this.ancestry = ancestry;
  }

  /**
   * For a loss of packets that may have arrived before. Empty if the records do not hold it.
   *
   * @param grew when the loss last grew. That counts if what began earlier is another loss
   */
  public Known<Optional<Trigger>> of(
      Incident incident, List<RootCause> causes, @Nullable Long grew) {
    List<TableStep> steps =
        Stream.of(incident.began(), grew)
            .flatMap(Stream::ofNullable)
            .map(time -> new TableStep(incident.retracer(), time))
            .toList();
    // A loss that begins as a failure's is not yet more than a transient.
    Optional<Turn> found =
        Stream.concat(steps.stream().filter(TableStep::addsLoss), steps.stream())
            .map(this::turnIn)
            .flatMap(Optional::stream)
            .findFirst();
    if (found.isEmpty()) {
      return undated(incident, causes);
    }
    Turn turn = found.get();
    return switch (turn.origin()) {
      case Link.Broken(Missing missing) ->
          new Known<>(Optional.empty(), history.lacks(List.of(missing)));
      case Link.To(StateRecord origin) ->
          origin.source() == null
              ? unrecorded(turn, origin, causes, incident.moment())
              : recorded(turn, origin, causes);
    };
  }

  /**
   * The tables do not show the turn. If nothing on the packets' way goes back to a newer change
   * than the causes, those began the loss. Any newer one may have begun it unseen.
   */
  private Known<Optional<Trigger>> undated(Incident incident, List<RootCause> causes) {
    RootCause newest = causes.stream().max(RootCause.ORDER).orElse(null);
    if (newest == null) {
      return Known.fully(Optional.empty());
    }
    List<StateRecord> entries =
        Ancestry.found(
            ancestry.records(
                incident.trace().failing().stream()
                    .flatMap(branch -> branch.records().stream())
                    .toList()));
    Map<RecordId, Link> origins = Origins.byRecord(ancestry, entries);
    long made = Times.of(newest.time());
    List<Lack> lacks = new ArrayList<>();
    boolean overtaken = false;
    for (StateRecord entry : entries) {
      if (origins.get(entry.id()) instanceof Link.To(StateRecord origin)
          && origin.time() > made
          && firstStated(origin).time() > made) {
        overtaken = true;
        requireNonNull(history.including(List.of(entry.device()), made).get(entry.device()))
            .unknownDuring(Math.min(origin.time(), entry.time()), entry.time())
            .ifPresent(reason -> lacks.add(Lack.of(entry.device(), reason)));
      }
    }
    return new Known<>(
        overtaken || causes.size() > 1 ? Optional.empty() : Optional.of(Trigger.of(newest)), lacks);
  }

  private StateRecord firstStated(StateRecord origin) {
    return origin.op().adds() ? ancestry.firstStated(origin) : origin;
  }

  /** Of several changes that arrive in one instant, the oldest go first, until packets are lost. */
  private Optional<Turn> turnIn(TableStep step) {
    List<StateRecord> records = step.records(history);
    Map<RecordId, Link> origins = Origins.byRecord(ancestry, records);
    Map<Link, List<StateRecord>> byOrigin = new LinkedHashMap<>();
    for (StateRecord record : records) {
      byOrigin
          .computeIfAbsent(requireNonNull(origins.get(record.id())), _ -> new ArrayList<>())
          .add(record);
    }
    List<Link> inOrder =
        byOrigin.keySet().stream()
            .sorted(
                Comparator.comparingLong(
                    link -> link instanceof Link.To(StateRecord to) ? to.time() : step.time()))
            .toList();
    Set<DeviceKey> arrived = new HashSet<>();
    for (Link origin : inOrder) {
      List<StateRecord> own = requireNonNull(byOrigin.get(origin));
      own.forEach(record -> arrived.add(DeviceKey.of(record)));
      if (origin.equals(inOrder.getLast()) || step.addsLossBy(arrived)) {
        return Optional.of(new Turn(step, own.getFirst(), origin));
      }
    }
    return Optional.empty();
  }

  private Known<Optional<Trigger>> recorded(Turn turn, StateRecord origin, List<RootCause> causes) {
    Trigger trigger = trigger(turn, asCause(firstStated(origin), turn.record()), causes);
    // A line that was never applied, and the same change by hand, leave these very records.
    boolean presumed =
        origin.source() instanceof Source.Line
            && turn.record().op().removes()
            && turn.record().tuple().find(Relations.INFERRED) != null;
    return new Known<>(
        Optional.of(trigger),
        presumed ? List.of(Lack.of(turn.record().device(), Reason.UNRECORDED)) : List.of());
  }

  /**
   * Nothing says what made the record. A cause that was saved at about that time had been typed
   * first. Otherwise a line that no rule reads is the best guess, and a guess is never complete.
   */
  private Known<Optional<Trigger>> unrecorded(
      Turn turn, StateRecord origin, List<RootCause> causes, long until) {
    long time = turn.step().time();
    Optional<RootCause> savedLate =
        causes.stream()
            .filter(cause -> !(cause instanceof RootCause.Entry))
            .filter(cause -> Math.abs(Times.of(cause.time()) - time) <= Durations.PROMPT_SAVE)
            .max(RootCause.ORDER);
    if (savedLate.isPresent()) {
      return Known.fully(savedLate.map(Trigger::of));
    }
    List<Lack> lacks = List.of(Lack.of(origin.device(), Reason.UNRECORDED));
    Set<String> concerned = new TreeSet<>(turn.step().switchesGainedOrLeft());
    concerned.add(turn.record().device());
    List<RootCause> lines =
        UnmodelledEdits.near(history, ancestry, concerned, time, until).stream()
            .map(line -> asCause(line, line))
            .toList();
    if (lines.isEmpty()) {
      return new Known<>(Optional.of(trigger(turn, RootCause.Entry.of(origin), causes)), lacks);
    }
    List<RecordId> proof =
        Stream.concat(Stream.of(turn.record().id()), lines.stream().map(RootCause::vertex))
            .toList();
    return new Known<>(
        Optional.of(new Trigger(lines.getFirst(), proof, lines.subList(1, lines.size()))), lacks);
  }

  private static Trigger trigger(Turn turn, RootCause change, List<RootCause> causes) {
    return causes.stream()
        .filter(cause -> cause.vertex().equals(change.vertex()))
        .findFirst()
        .or(() -> causes.stream().filter(cause -> isSameEdit(cause, change)).findFirst())
        .map(Trigger::of)
        .orElseGet(
            () -> new Trigger(change, List.of(turn.record().id(), change.vertex()), List.of()));
  }

  /** One edit may write several records, and one version is deployed as several processes. */
  static boolean isSameEdit(RootCause one, RootCause other) {
    return switch (one) {
      case RootCause.Config a ->
          other instanceof RootCause.Config b
              && a.file().equals(b.file())
              && a.line() == b.line()
              && a.revision().equals(b.revision())
              && (!a.revision().isEmpty() || a.time().equals(b.time()));
      case RootCause.Controller a ->
          other instanceof RootCause.Controller b
              && a.app().equals(b.app())
              && a.version().equals(b.version());
      case RootCause.Event _, RootCause.Entry _ -> false;
    };
  }

  /**
   * @param effect names the rule through which a deploy acted
   */
  static RootCause asCause(StateRecord origin, StateRecord effect) {
    return switch (origin.source()) {
      case Source.Line line -> RootCause.Config.of(origin, line);
      case Source.Event event -> RootCause.Event.of(origin, event);
      case Source.Deploy(String app, String version) ->
          new RootCause.Controller(
              app, version, effect.rule(), "", "", Times.instant(origin.time()), origin.id());
      case Source.Inventory _, Source.Clock _ -> RootCause.Entry.of(origin);
      case null -> RootCause.Entry.of(origin);
    };
  }
}
