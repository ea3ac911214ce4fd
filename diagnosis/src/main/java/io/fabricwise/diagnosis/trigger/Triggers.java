package io.fabricwise.diagnosis.trigger;

import static java.util.Objects.requireNonNull;

import io.fabricwise.diagnosis.control.DeviceKey;
import io.fabricwise.diagnosis.loss.tables.HeardOrder;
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
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;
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
    List<Long> times =
        Stream.concat(
                Stream.of(incident.began(), grew).flatMap(Stream::ofNullable),
                arrivalsBefore(grew, incident))
            .filter(time -> time > incident.recordingBegan())
            .distinct()
            .sorted()
            .toList();
    Supplier<Stream<TableStep>> steps =
        () -> times.stream().map(time -> new TableStep(incident.retracer(), time));
    // A loss that begins as a failure's is not yet more than a transient.
    Optional<Turn> found =
        Stream.concat(steps.get().filter(TableStep::addsLoss), steps.get())
            .map(this::turnIn)
            .flatMap(Optional::stream)
            .findFirst();
    if (found.isEmpty()) {
      boolean fromTheStart = Objects.equals(incident.began(), incident.recordingBegan());
      return fromTheStart ? Known.fully(Optional.empty()) : undated(incident, causes);
    }
    Turn turn = found.get();
    return switch (turn.origin()) {
      case Link.Broken(Missing missing) ->
          new Known<>(Optional.empty(), history.lacks(List.of(missing)));
      case Link.To(StateRecord origin) ->
          behind(turn, firstStated(beforeItsTimer(turn, origin)), causes, incident);
    };
  }

  /** A loss that a transient dates may have begun with any entry that came before it last grew. */
  private Stream<Long> arrivalsBefore(@Nullable Long grew, Incident incident) {
    Long began = incident.began();
    if (began == null || grew == null) {
      return Stream.empty();
    }
    List<RecordId> entries =
        incident.trace().failing().stream().flatMap(branch -> branch.records().stream()).toList();
    return Ancestry.found(ancestry.records(entries)).stream()
        .map(StateRecord::time)
        .filter(time -> began < time && time < Math.min(grew, began + Durations.TRANSIENT));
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

  /** A timer only lets a change take effect: the newest that the rule which waited has read. */
  private StateRecord beforeItsTimer(Turn turn, StateRecord origin) {
    if (!(origin.source() instanceof Source.Clock)) {
      return origin;
    }
    List<RecordId> effect = List.of(turn.record().id());
    List<RecordId> waited =
        ancestry.close(effect).chain(origin.id(), effect).stream().skip(1).limit(1).toList();
    List<StateRecord> inputs =
        ancestry.causes(Ancestry.found(ancestry.records(waited))).stream()
            .flatMap(links -> Ancestry.found(links).stream())
            .toList();
    return Origins.of(ancestry, inputs).value().reversed().stream()
        .filter(
            each -> each.source() instanceof Source.Line || each.source() instanceof Source.Event)
        .findFirst()
        .orElse(origin);
  }

  private Known<Optional<Trigger>> behind(
      Turn turn, StateRecord origin, List<RootCause> causes, Incident incident) {
    StateRecord record = turn.record();
    if (origin.source() == null) {
      return unrecorded(turn, origin, causes, incident);
    }
    Trigger cited = trigger(turn, asCause(origin, record), causes);
    if (!(origin.source() instanceof Source.Line)
        || (record.time() - origin.time() <= Durations.PROMPT_SAVE && !isPresumed(record))
        || !HeardOrder.isWatchedFromOutside(history, record.device(), record.time())) {
      return Known.fully(Optional.of(cited));
    }
    // An adapter cites the line that its rules would explain a change by, however long ago that
    // was saved. Something else may have held the change up, or have made it.
    if (origin.time() <= incident.recordingBegan() + Durations.TRANSIENT) {
      return unrecorded(turn, record, causes, incident);
    }
    List<RootCause> lines = linesNear(turn, incident);
    List<Lack> doubt = List.of(Lack.of(record.device(), Reason.UNRECORDED));
    if (!causes.contains(cited.change())) {
      return new Known<>(Optional.of(lines.isEmpty() ? cited : nearest(turn, lines)), doubt);
    }
    return new Known<>(
        Optional.of(new Trigger(cited.change(), cited.proof(), lines)),
        lines.isEmpty() && !isPresumed(record) ? List.of() : doubt);
  }

  /** An entry shows that its line was applied. Its going does not: a hand may have removed it. */
  private static boolean isPresumed(StateRecord record) {
    return record.op().removes() && record.tuple().find(Relations.INFERRED) != null;
  }

  /**
   * Nothing says what made the record. A cause that was saved at about that time had been typed
   * first. Otherwise a line that no rule reads is the best guess, and a guess is never complete.
   */
  private Known<Optional<Trigger>> unrecorded(
      Turn turn, StateRecord origin, List<RootCause> causes, Incident incident) {
    long time = turn.step().time();
    Optional<RootCause> savedLate =
        causes.stream()
            .filter(cause -> !(cause instanceof RootCause.Entry))
            .filter(cause -> Math.abs(Times.of(cause.time()) - time) <= Durations.PROMPT_SAVE)
            .max(RootCause.ORDER);
    if (savedLate.isPresent()) {
      return Known.fully(savedLate.map(Trigger::of));
    }
    List<RootCause> lines = linesNear(turn, incident);
    return new Known<>(
        Optional.of(
            lines.isEmpty()
                ? trigger(turn, RootCause.Entry.of(origin), causes)
                : nearest(turn, lines)),
        List.of(Lack.of(origin.device(), Reason.UNRECORDED)));
  }

  private List<RootCause> linesNear(Turn turn, Incident incident) {
    Set<String> concerned = new TreeSet<>(turn.step().switchesGainedOrLeft());
    concerned.add(turn.record().device());
    return UnmodelledEdits.near(
        history, ancestry, concerned, turn.step().time(), incident.moment());
  }

  private static Trigger nearest(Turn turn, List<RootCause> lines) {
    return new Trigger(
        lines.getFirst(),
        List.of(turn.record().id(), lines.getFirst().vertex()),
        lines.subList(1, lines.size()));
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
