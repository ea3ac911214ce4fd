package io.fabricwise.diagnosis.spell;

import io.fabricwise.diagnosis.proof.Ancestry;
import io.fabricwise.diagnosis.proof.Ancestry.Link;
import io.fabricwise.diagnosis.spell.Convergence.Judged;
import io.fabricwise.diagnosis.spell.Convergence.Kind;
import io.fabricwise.diagnosis.spell.Timeline.Change;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.Source;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.Times;
import io.fabricwise.model.answer.Missing;
import io.fabricwise.model.history.Coverage;
import io.fabricwise.model.history.History;
import io.fabricwise.model.history.KeyFilter;
import io.fabricwise.model.history.Read;
import io.fabricwise.model.history.Reason;
import io.fabricwise.model.history.Result;
import io.fabricwise.rules.forwarding.Entry;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Judges one young leak that a failure began and some later change ended. Either the change only
 * overtook the rerouting, or the controllers had done all that they were going to, and the leak was
 * a fault. What the failure went on to set off tells which.
 */
final class Overtaking {
  /** No controller is expected to reroute faster than this. */
  private static final long FASTEST_REROUTING = 50 * Times.MILLISECOND;

  private final History history;
  private final Ancestry ancestry;
  private final Sweep sweep;
  private final List<String> controlPlane;
  private final Leak leak;
  private final StateRecord later;
  private final List<Missing> doubt = new ArrayList<>();

  /** {@code later} is the base change that ended the leak. */
  Overtaking(
      History history,
      Ancestry ancestry,
      Sweep sweep,
      List<String> controlPlane,
      Leak leak,
      StateRecord later) {
    this.history = history;
    this.ancestry = ancestry;
    this.sweep = sweep;
    this.controlPlane = controlPlane;
    this.leak = leak;
    this.later = later;
  }

  static boolean isFailure(StateRecord origin) {
    return origin.op().adds()
        && origin.source() instanceof Source.Event event
        && (event.event().equals(Source.Event.LINK_DOWN)
            || event.event().equals(Source.Event.SWITCH_DOWN));
  }

  Judged judge(Needs needs) {
    List<StateRecord> failures = failures();
    boolean tooSoon =
        leak.isDeadMember()
            && failures.stream()
                .anyMatch(failure -> leak.to() - failure.time() < FASTEST_REROUTING);
    boolean lasting =
        !tooSoon && ((leak.isDeadMember() && outstays()) || outlivedTheRerouting(failures));
    // The window can leave the leak out until what followed it is recorded.
    doubt.stream()
        .filter(missing -> missing.reason() == Reason.LAGGING)
        .forEach(missing -> needs.add(missing, leak.endBefore(sweep)));
    return lasting
        ? new Judged(leak, Kind.LASTING, later.time(), List.copyOf(doubt))
        : new Judged(leak, Kind.TRANSIENT, leak.to(), List.copyOf(doubt));
  }

  /** Whether the member was still there, and still dead, once routing had had its time. */
  private boolean outstays() {
    String device = leak.site().device();
    List<Entry> own =
        leak.branch().last().choices().stream()
            .filter(entry -> entry.id() != null && entry.id().device().equals(device))
            .toList();
    if (own.size() < 2 || isDeadWhenSettled(device)) {
      return false;
    }
    List<Result<StateRecord>> found =
        history.read(
            own.stream()
                .map(Entry::tuple)
                .map(
                    tuple ->
                        new Read.Select(
                            device,
                            tuple.relation(),
                            KeyFilter.exactly(tuple.key()),
                            leak.from(),
                            horizon()))
                .toList());
    return found.stream().flatMap(each -> each.items().stream()).noneMatch(v -> v.op().removes())
        && isKnown(device, found.getFirst().coverage());
  }

  /** The switch's death may be what ended the leak, and lie after the end of the window. */
  private boolean isDeadWhenSettled(String device) {
    return sweep.silence(device).contains(leak.settled())
        || (later.source() instanceof Source.Event event
            && event.event().equals(Source.Event.SWITCH_DOWN)
            && isFailure(later)
            && event.devices().contains(device)
            && later.time() > sweep.until());
  }

  /** Whether everything that the failure set off had happened well before the later change. */
  private boolean outlivedTheRerouting(List<StateRecord> failures) {
    // An ending that nobody made, such as a timer's or one that cites nothing, is the rerouting.
    if (failures.isEmpty() || !isDeliberate(later)) {
      return false;
    }
    // The later change took this long to reach the switches, and the failure gets as long.
    long deadline = later.time() - (leak.to() - later.time());
    if (failures.stream().anyMatch(failure -> failure.time() >= deadline)) {
      return false;
    }
    Sweep after = sweep.route().sweep(history, leak.from(), horizon());
    if (reroutesLate(after)) {
      return false;
    }
    Reaction reaction = new Reaction(history, ancestry, controlPlane);
    List<Missing> unseen = new ArrayList<>();
    for (StateRecord failure : failures) {
      OptionalLong acted = reaction.lastAct(failure, deadline, horizon());
      if (acted.orElse(deadline) > deadline) {
        return false;
      } else if (acted.isEmpty() && leak.isDeadMember()) {
        unseen.add(new Missing(failure.device(), Reason.UNRECORDED));
      }
    }
    boolean known = knowsWhatFollowed(after);
    if (known) {
      // They may have ignored the failure, or been about to act on it.
      doubt.addAll(unseen);
    }
    return known && unseen.isEmpty();
  }

  /** The failures that began the leak, or killed its member before packets were sent to it. */
  private List<StateRecord> failures() {
    List<RecordId> death =
        leak.isDeadMember()
            ? Stream.ofNullable(leak.branch().last().choices().getLast().id()).toList()
            : List.of();
    List<StateRecord> starts =
        Stream.concat(leak.begunBy().stream(), found(ancestry.records(death))).toList();
    return found(Origins.of(ancestry, starts).values())
        .filter(Overtaking::isFailure)
        .distinct()
        .toList();
  }

  private static Stream<StateRecord> found(Collection<Link> links) {
    return links.stream()
        .flatMap(link -> link instanceof Link.To(StateRecord to) ? Stream.of(to) : Stream.of());
  }

  private static boolean isDeliberate(StateRecord origin) {
    return origin.source() instanceof Source.Line
        || origin.source() instanceof Source.Deploy
        || origin.source() instanceof Source.Event;
  }

  /** Whether the leak's switches were still being updated for a failure after the later change. */
  private boolean reroutesLate(Sweep after) {
    Set<String> switches = after.phases().getFirst().switches();
    List<StateRecord> updates =
        after
            .timelines()
            .changes(later.time(), after.until())
            .filter(change -> switches.contains(change.device()))
            .map(Change::record)
            .filter(Objects::nonNull)
            .toList();
    return found(Origins.of(ancestry, updates).values())
        .anyMatch(origin -> isFailure(origin) && origin.time() <= leak.from());
  }

  private boolean knowsWhatFollowed(Sweep after) {
    List<String> devices =
        Stream.concat(after.phases().getFirst().switches().stream(), controlPlane.stream())
            .filter(device -> !after.silence(device).contains(horizon()))
            .toList();
    List<Result<StateRecord>> marks =
        history.read(devices.stream().map(device -> Marks.of(device, leak.from())).toList());
    boolean known = true;
    for (int i = 0; i < devices.size(); i++) {
      known &= isKnown(devices.get(i), marks.get(i).coverage());
    }
    return known;
  }

  private boolean isKnown(String device, Coverage coverage) {
    Optional<Reason> unknown = coverage.unknownDuring(leak.from(), leak.settled());
    unknown.ifPresent(reason -> doubt.add(new Missing(device, reason)));
    return unknown.isEmpty();
  }

  private long horizon() {
    return Math.min(leak.settled(), history.now());
  }
}
