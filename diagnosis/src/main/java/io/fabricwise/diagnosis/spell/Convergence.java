package io.fabricwise.diagnosis.spell;

import static java.util.Objects.requireNonNull;

import io.fabricwise.diagnosis.proof.Ancestry;
import io.fabricwise.diagnosis.proof.Ancestry.Link;
import io.fabricwise.diagnosis.spell.Timeline.Change;
import io.fabricwise.diagnosis.trace.Probe;
import io.fabricwise.diagnosis.trace.Site;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.Relations;
import io.fabricwise.model.Source;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.Times;
import io.fabricwise.model.answer.Missing;
import io.fabricwise.model.history.History;
import io.fabricwise.model.history.KeyFilter;
import io.fabricwise.model.history.Read;
import io.fabricwise.model.history.Reason;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Tells faults from the loss that controllers end by themselves.
 *
 * <p>The test is what set off the records that ended a leak. If that change had already happened
 * when the leak began, nobody had to repair anything: the controllers were only catching up. A leak
 * that is still open is a fault once it has had time to settle. Until then the window is not
 * allowed to end inside it, unless what came next is recorded.
 */
public final class Convergence {
  /** Loss that lasts longer is a spell, whatever ended it. */
  private static final long MAX_TRANSIENT = 5 * Times.SECOND;

  /** How long after first contact a switch may still be reporting the entries that it has. */
  private static final long FIRST_CONTACT = Times.SECOND;

  /** Changes this close together may be one repair. */
  private static final long ONE_REPAIR = 20 * Times.MILLISECOND;

  /** What a leak turned out to be. */
  public enum Kind {
    LASTING,
    TRANSIENT,
    /** The first tables were still being installed or recorded. */
    START_UP
  }

  /**
   * @param repairBegan when the change that ended the leak was made; its end if that is not known
   * @param untouched the last moment before that change, and before any that were made with it
   * @param doubt what was missing to judge it
   */
  public record Judged(
      Leak leak, Kind kind, long repairBegan, long untouched, List<Missing> doubt) {
    Judged(Leak leak, Kind kind, long repairBegan, List<Missing> doubt) {
      this(leak, kind, repairBegan, repairBegan - 1, doubt);
    }
  }

  private final History history;
  private final Ancestry ancestry;
  private final Sweep sweep;
  private final List<String> controlPlane;
  private @Nullable Long firstRoute;

  public Convergence(History history, Ancestry ancestry, Sweep sweep, List<String> controlPlane) {
    this.controlPlane = controlPlane;
    this.history = history;
    this.ancestry = ancestry;
    this.sweep = sweep;
  }

  /**
   * The sweep, or a longer one if it begins while a fault is being repaired. Cut off from its
   * start, such a leak is younger than its repair, and would pass for a transient.
   */
  public Sweep withWholeRepairs(Needs needs) {
    long since = sweep.since();
    long earliest = Math.max(sweep.began(sweep.route().source()), since - MAX_TRANSIENT - 1);
    Set<Site> doubtful =
        earliest >= since || sweep.phases().getFirst().failing().isEmpty()
            ? Set.of()
            : leaksAt(since, Kind.TRANSIENT).map(Leak::site).collect(Collectors.toSet());
    if (doubtful.isEmpty()) {
      return sweep;
    }
    Convergence earlier = from(earliest);
    // Where a leak began is known only if the moment before it is.
    Needs lacking = new Needs(Long.MAX_VALUE);
    Leak.of(earlier.sweep).stream()
        .filter(leak -> leak.covers(since) && doubtful.contains(leak.site()))
        .forEach(
            leak -> earlier.sweep.needState(Math.max(earliest, leak.from() - 1), since, lacking));
    lacking.missing().forEach(needs::add);
    long start =
        earlier
            .leaksAt(since, Kind.LASTING)
            .filter(leak -> doubtful.contains(leak.site()))
            .mapToLong(Leak::from)
            .min()
            .orElse(since);
    return start < since ? from(start).withWholeRepairs(needs) : sweep;
  }

  private Convergence from(long since) {
    return new Convergence(
        history, ancestry, sweep.route().sweep(history, since, sweep.until()), controlPlane);
  }

  private Stream<Leak> leaksAt(long time, Kind kind) {
    return judge(new Needs(Long.MAX_VALUE)).stream()
        .filter(judged -> judged.kind() == kind && judged.leak().covers(time))
        .map(Judged::leak);
  }

  /** The sweep's leaks, in order of beginning. */
  public List<Judged> judge(Needs needs) {
    List<Leak> leaks = Leak.of(sweep);
    List<Leak> endings = withEndsAfterTheWindow(leaks, needs);
    Map<RecordId, Link> origins =
        Origins.of(ancestry, endings.stream().flatMap(leak -> leak.endedBy().stream()).toList());
    long firstWorked =
        sweep.since() > sweep.began(sweep.route().source())
            ? 0
            : sweep.phases().stream()
                .filter(phase -> phase.failing().isEmpty())
                .mapToLong(Sweep.Phase::from)
                .findFirst()
                .orElse(Long.MAX_VALUE);
    List<Judged> judged = new ArrayList<>();
    for (int i = 0; i < leaks.size(); i++) {
      Judged whole = judge(endings.get(i), origins, leaks.get(i).from() < firstWorked, needs);
      judged.add(
          new Judged(
              leaks.get(i), whole.kind(), whole.repairBegan(), untouched(whole), whole.doubt()));
    }
    return judged;
  }

  private Judged judge(
      Leak leak, Map<RecordId, Link> origins, boolean beforeFirstDelivery, Needs needs) {
    if (leak.isOpen() || leak.endedBy().isEmpty()) {
      return new Judged(leak, Kind.LASTING, leak.to(), List.of());
    }
    long lasted = leak.to() - leak.from();
    long repairBegan = 0;
    List<StateRecord> overtakers = new ArrayList<>();
    List<Missing> doubt = new ArrayList<>();
    for (StateRecord record : leak.endedBy()) {
      switch (requireNonNull(origins.get(record.id()))) {
        case Link.Broken(Missing missing) -> doubt.add(missing);
        case Link.To(StateRecord origin) when mayHaveOvertaken(origin, leak) ->
            overtakers.add(origin);
        case Link.To(StateRecord origin) -> repairBegan = Math.max(repairBegan, origin.time());
      }
    }
    if (beforeFirstDelivery
        && leak.isForWantOfAnEntry()
        && (leak.to() - FIRST_CONTACT <= sweep.began(leak.site().device())
            || (doubt.isEmpty() && repairBegan <= Math.max(leak.from(), firstRoute())))) {
      return new Judged(leak, Kind.START_UP, leak.to(), List.of());
    } else if (!overtakers.isEmpty()
        && repairBegan <= leak.from()
        && (doubt.isEmpty() || leak.wasRerouted())) {
      StateRecord later = Collections.max(overtakers, StateRecord.ORDER);
      return new Overtaking(history, ancestry, sweep, controlPlane, leak, later).judge(needs);
    } else if (leak.wasRerouted() && lasted <= leak.settleMicros()) {
      return new Judged(leak, Kind.TRANSIENT, leak.to(), List.of());
    } else if (doubt.isEmpty() && repairBegan > leak.from()) {
      return new Judged(leak, Kind.LASTING, repairBegan, List.of());
    } else if (doubt.isEmpty()) {
      return new Judged(
          leak, lasted <= MAX_TRANSIENT ? Kind.TRANSIENT : Kind.LASTING, leak.to(), List.of());
    }
    return new Judged(
        leak, lasted > leak.settleMicros() ? Kind.LASTING : Kind.TRANSIENT, leak.to(), doubt);
  }

  /**
   * Whether the change that ended a leak may have overtaken the rerouting for a failure. Any change
   * can steer packets off a dead member. Other leaks are taken to be repaired, unless a second
   * failure ended them.
   */
  private boolean mayHaveOvertaken(StateRecord origin, Leak leak) {
    return origin.time() > leak.from()
        && leak.to() <= leak.settled()
        && (leak.wasRerouted()
            || (Overtaking.isFailure(origin)
                && leak.mayBeRerouting()
                && (leak.begunBy().isEmpty()
                    || Origins.of(ancestry, leak.begunBy()).values().stream()
                        .anyMatch(
                            first ->
                                !(first instanceof Link.To(StateRecord r))
                                    || Overtaking.isFailure(r)))));
  }

  /**
   * What came just before a repair is taken as part of it, unless it is a failure or a line of
   * another revision. That may be a further fault, hidden behind the first.
   */
  private long untouched(Judged judged) {
    long repair = judged.repairBegan();
    if (judged.kind() != Kind.LASTING || judged.leak().isOpen()) {
      return repair - 1;
    }
    List<StateRecord> recent =
        Stream.concat(
                sweep.timelines().changes(repair - ONE_REPAIR, repair - 1).map(Change::record),
                unseenLinkFailures(repair - ONE_REPAIR, repair - 1))
            .filter(Objects::nonNull)
            .toList();
    Map<RecordId, Link> origins = Origins.of(ancestry, recent);
    Collection<Link> repairs = Origins.of(ancestry, judged.leak().endedBy()).values();
    return recent.stream()
        .filter(
            record ->
                origins.get(record.id()) instanceof Link.To(StateRecord origin)
                    && repairs.stream().allMatch(link -> isApart(origin, link)))
        .mapToLong(StateRecord::time)
        .reduce(repair - 1 - ONE_REPAIR, Math::max);
  }

  /** A dead switch does not report its ports, so while there is one the monitors are asked. */
  private Stream<StateRecord> unseenLinkFailures(long from, long to) {
    List<String> monitors = sweep.route().monitors();
    List<Probe> deaths =
        monitors.stream()
            .map(each -> new Probe(each, Relations.SWITCH_DOWN, KeyFilter.ALL))
            .toList();
    if (sweep.timelines().at(to).read(deaths).stream().allMatch(List::isEmpty)) {
      return Stream.of();
    }
    List<Read.Select> selects =
        monitors.stream()
            .map(each -> new Read.Select(each, Relations.LINK_DOWN, KeyFilter.ALL, from - 1, to))
            .toList();
    return history.<StateRecord>read(selects).stream()
        .flatMap(result -> result.items().stream())
        .filter(record -> record.time() >= from);
  }

  private static boolean isApart(StateRecord change, Link repair) {
    if (!(repair instanceof Link.To(StateRecord ending)) || !change.op().adds()) {
      return false;
    }
    return change.source() instanceof Source.Line line
        ? !(ending.source() instanceof Source.Line other
            && other.revision().equals(line.revision()))
        : Overtaking.isFailure(change);
  }

  /** When the source switch got the route to its own rack: what came before is the first state. */
  private long firstRoute() {
    if (firstRoute == null) {
      Route route = sweep.route();
      KeyFilter own = KeyFilter.ALL.overlaps("dst", route.headers().src());
      firstRoute =
          history
              .read(
                  new Read.Select(
                      route.source(), Relations.ROUTE, own, sweep.since(), sweep.until()))
              .items()
              .stream()
              .mapToLong(StateRecord::time)
              .min()
              .orElse(0);
    }
    return firstRoute;
  }

  /**
   * Looks past the end of the window for the ends of the leaks that have not had time to settle.
   */
  private List<Leak> withEndsAfterTheWindow(List<Leak> leaks, Needs needs) {
    long until = sweep.until();
    Predicate<Leak> young = leak -> leak.isOpen() && leak.settled() > until;
    long horizon = leaks.stream().filter(young).mapToLong(Leak::settled).max().orElse(until);
    if (horizon == until) {
      return leaks;
    }
    Sweep ahead = horizon > history.now() ? null : sweep.route().sweep(history, until, horizon);
    Map<Site, Leak> later = new HashMap<>();
    if (ahead != null) {
      Leak.of(ahead).forEach(leak -> later.putIfAbsent(leak.site(), leak));
    }
    List<Leak> endings = new ArrayList<>();
    for (Leak leak : leaks) {
      Leak rest = young.test(leak) ? later.get(leak.site()) : null;
      boolean ends = rest != null && rest.to() <= leak.settled();
      endings.add(rest != null && ends ? leak.ended(rest.to(), rest.endedBy()) : leak);
      if (young.test(leak)) {
        Needs lacking = new Needs(Long.MAX_VALUE);
        if (ahead == null) {
          lacking.add(new Missing(leak.branch().last().device(), Reason.IN_FLIGHT));
        } else {
          ahead.needState(until, Math.min(endings.getLast().to(), leak.settled()), lacking);
        }
        lacking.missing().forEach(missing -> needs.add(missing, leak.endBefore(sweep)));
      }
    }
    return endings;
  }
}
