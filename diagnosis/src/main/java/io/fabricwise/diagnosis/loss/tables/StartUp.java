package io.fabricwise.diagnosis.loss.tables;

import com.google.common.collect.Iterables;
import io.fabricwise.diagnosis.read.Ancestry;
import io.fabricwise.diagnosis.read.Durations;
import io.fabricwise.diagnosis.read.Known;
import io.fabricwise.diagnosis.read.Marks;
import io.fabricwise.diagnosis.read.MissingEvidence;
import io.fabricwise.diagnosis.trace.Branch;
import io.fabricwise.model.Cause;
import io.fabricwise.model.Relations;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.history.KeyFilter;
import io.fabricwise.model.history.Read;
import io.fabricwise.model.history.Reason;
import io.fabricwise.model.history.Result;
import io.fabricwise.model.packet.Outcome;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Loss while the first tables are being installed or recorded, as for a new fabric, a new rack or a
 * switch that restates its tables. Nothing had stopped working, so it is no spell.
 */
public final class StartUp {
  private final Marks history;
  private final Ancestry ancestry;
  private final Predicate<Leak> wasObserved;
  private final Function<Leak, Known<Boolean>> hasCause;

  /** {@code hasCause} says whether undoing recorded changes ends a leak at its last moment. */
  public StartUp(
      Marks history,
      Ancestry ancestry,
      Predicate<Leak> wasObserved,
      Function<Leak, Known<Boolean>> hasCause) {
    this.history = history;
    this.ancestry = ancestry;
    this.wasObserved = wasObserved;
    this.hasCause = hasCause;
  }

  /** Whether a leak is such loss, as far as a window that ends at {@code until} can tell. */
  public Known<Boolean> includes(Leak leak, long until) {
    PathHistory path = leak.path();
    String device = leak.site().device();
    if (!isForWantOfAnEntry(leak.branch())) {
      return Known.fully(false);
    } else if (Iterables.any(
        path.during(path.since(), leak.from()), phase -> !loses(phase, leak))) {
      return Known.fully(false);
    }
    long inService = inService(leak);
    long settled = inService + Durations.TRANSIENT;
    if (leak.to() > Math.max(until, settled)) {
      boolean young = leak.isOpen() && path.until() < settled;
      return new Known<>(
          false, young ? List.of(MissingEvidence.of(device, Reason.IN_FLIGHT)) : List.of());
    }
    Known<List<StateRecord>> origins = Origins.of(ancestry, leak.endedBy());
    List<StateRecord> ends =
        origins.value().stream().filter(it -> !isFirstComingUp(it, leak, inService)).toList();
    boolean repaired =
        ends.stream()
            .anyMatch(
                origin ->
                    Origins.isChange(origin)
                        ? origin.time() > settled || undoesSomething(origin, leak)
                        : origin.time() > settled && wasObserved.test(leak));
    if (repaired || (leak.to() > settled && !origins.lacks().isEmpty())) {
      return new Known<>(false, origins.lacks());
    } else if (path.findBefore(leak.from(), phase -> !loses(phase, leak))
        != PathHistory.Earlier.NEVER) {
      return Known.fully(false);
    } else if (ends.stream()
        .noneMatch(origin -> Origins.isChange(origin) && origin.time() > inService)) {
      return Known.fully(true);
    }
    // A new line may be the rest of the first state, or a way around a fault, however soon it came.
    Known<Boolean> fault = hasCause.apply(leak);
    return new Known<>(!fault.value(), fault.lacks());
  }

  /** Whether none of a leak's headers is known to be delivered on every path. */
  private static boolean loses(PathHistory.Phase phase, Leak leak) {
    return phase.dark()
        || !phase.unmodelled().isEmpty()
        || Branch.sent(phase.failing()).contains(leak.branch().sent());
  }

  private static boolean isForWantOfAnEntry(Branch branch) {
    return branch.outcome() == Outcome.NO_ROUTE
        || branch.outcome() == Outcome.WRONG_RACK
        || (branch.outcome() == Outcome.DEAD_NEXT_HOP && Leak.death(branch) == null);
  }

  /** When both racks' switches first had a route to their own rack, and the leak's had begun. */
  private long inService(Leak leak) {
    FlowClass flow = leak.path().flow();
    long end = Math.min(leak.to(), leak.path().until());
    List<Result<StateRecord>> routes =
        history.read(
            Stream.of(flow.src(), flow.dst())
                .flatMap(
                    rack ->
                        rack.switches().stream()
                            .map(
                                tor ->
                                    new Read.Select(
                                        tor,
                                        Relations.ROUTE,
                                        KeyFilter.ALL.where("dst", rack.prefix()),
                                        flow.from(),
                                        end)))
                .toList());
    return routes.stream()
        .mapToLong(
            own ->
                own.items().stream()
                    .mapToLong(StateRecord::time)
                    .min()
                    .orElse(own.coverage().began()))
        .filter(time -> time <= end)
        .reduce(
            Math.max(
                flow.from(), Math.min(end, leak.path().coverage(leak.site().device()).began())),
            Math::max);
  }

  /**
   * Whether a recovery ends a failure that was only inferred, before the racks were in service. To
   * an adapter, a link that has yet to be configured looks like one that has failed.
   */
  private boolean isFirstComingUp(StateRecord origin, Leak leak, long inService) {
    return Origins.isRecovery(origin)
        && (origin.time() <= inService
            || (origin.time() <= inService + Durations.TRANSIENT && !wasObserved.test(leak)))
        && versionBefore(origin)
            .filter(it -> it.time() <= inService && it.tuple().find(Relations.INFERRED) != null)
            .isPresent();
  }

  private boolean undoesSomething(StateRecord origin, Leak leak) {
    return origin.time() > leak.path().flow().from() && versionBefore(origin).isPresent();
  }

  private Optional<StateRecord> versionBefore(StateRecord origin) {
    Cause.ByKey key = new Cause.ByKey(origin.device(), origin.tuple().key());
    return history.read(Ancestry.select(key, origin.time() - 1)).items().stream()
        .filter(before -> before.tuple().key().equals(key.key()))
        .findFirst();
  }
}
