package io.fabricwise.diagnosis.loss.tables;

import io.fabricwise.diagnosis.read.Ancestry;
import io.fabricwise.diagnosis.read.Durations;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.history.History;
import io.fabricwise.model.history.KeyFilter;
import io.fabricwise.model.history.Read;
import io.fabricwise.model.packet.Outcome;
import io.fabricwise.rules.forwarding.Entry;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;

/**
 * The same loss once routing has had its time. Just after a failure every dead member looks alike,
 * and loses packets in every replay. Only later does it show which would have been a transient.
 *
 * @param moment the first after the dead members went, or the last at which they could still have
 *     gone in time, with nothing but rerouting on the paths until then
 * @param moved whether none of the first leaks is left by then
 */
public record Rerouted(long moment, List<Leak> leaks, boolean moved) {

  /** Empty if none of the leaks is at a next hop that has only just died. */
  public static Optional<Rerouted> after(
      History history, Ancestry ancestry, List<Leak> leaks, Spell spell, long moment) {
    return afterAStep(history, ancestry, leaks, List.of(), spell, moment);
  }

  /** Empty unless withdrawals go on to move the loss back towards its source, a hop at a time. */
  public static Optional<Rerouted> afterWithdrawals(
      History history, Ancestry ancestry, List<Leak> leaks, Spell spell, long moment) {
    List<Leak> movedOn =
        leaks
            .getFirst()
            .path()
            .leaksDuring(moment, moment + Durations.TRANSIENT)
            .filter(leak -> isMovedOn(ancestry, leak))
            .toList();
    Optional<Rerouted> last = Optional.empty();
    Optional<Rerouted> next = Optional.of(new Rerouted(moment, leaks, true));
    while (next.isPresent() && !movedOn.isEmpty()) {
      Rerouted now = next.get();
      List<Leak> withdrawn =
          movedOn.stream()
              .filter(leak -> leak.covers(now.moment))
              .filter(leak -> now.leaks.stream().anyMatch(own -> own.site().equals(leak.site())))
              .toList();
      next =
          afterAStep(history, ancestry, now.leaks, withdrawn, spell, now.moment)
              .filter(Rerouted::moved);
      last = withdrawn.isEmpty() || next.isEmpty() ? last : next;
    }
    return last.map(it -> it.atRest(history, ancestry));
  }

  /**
   * A route goes a moment before its members do, which a replay that brings it back would use. So
   * this is as late as rerouting may be, but well before any repair that ends the loss.
   */
  private Rerouted atRest(History history, Ancestry ancestry) {
    List<StateRecord> failures =
        Origins.of(ancestry, leaks.stream().flatMap(it -> it.begunBy().stream()).toList()).value();
    long due =
        failures.stream().mapToLong(StateRecord::time).min().orElse(0) + Durations.TRANSIENT - 1;
    long later =
        leaks.stream()
            .mapToLong(leak -> Math.min(leak.path().until(), moment + (leak.to() - moment) / 2))
            .reduce(due, Math::min);
    return later > moment
        ? new Rerouted(stillDown(history, failures, moment, later), leaks, moved)
        : this;
  }

  /**
   * @param withdrawn those of the leaks that rerouting is about to move on, though at no dead hop
   */
  private static Optional<Rerouted> afterAStep(
      History history,
      Ancestry ancestry,
      List<Leak> leaks,
      List<Leak> withdrawn,
      Spell spell,
      long moment) {
    PathHistory path = leaks.getFirst().path();
    if (withdrawn.isEmpty()
        && path.at(moment).failing().stream().allMatch(each -> Leak.death(each) == null)) {
      return Optional.empty();
    }
    List<Leak> whole =
        path.leaks().stream()
            .filter(leak -> leak.covers(moment))
            .filter(leak -> leaks.stream().anyMatch(own -> own.site().equals(leak.site())))
            .toList();
    long limit =
        whole.stream()
            .filter(
                leak ->
                    withdrawn.contains(leak)
                        || path.at(moment).failing().stream()
                            .anyMatch(
                                each ->
                                    each.site().equals(leak.site()) && Leak.death(each) != null))
            .mapToLong(leak -> Math.min(leak.to(), leak.from() + Durations.TRANSIENT))
            .reduce(moment, Math::max);
    // Older loss must still be there, or its causes would drop out.
    long unbroken =
        whole.stream()
            .filter(leak -> leak.from() + Durations.TRANSIENT <= moment)
            .mapToLong(leak -> leak.to() - 1)
            .reduce(Math.min(limit, path.until()), Math::min);
    List<StateRecord> deaths =
        Ancestry.found(
            ancestry.records(
                whole.stream()
                    .map(leak -> Leak.death(leak.branch()))
                    .filter(Objects::nonNull)
                    .map(Entry::id)
                    .filter(Objects::nonNull)
                    .toList()));
    List<StateRecord> effects = new ArrayList<>(deaths);
    withdrawn.forEach(leak -> effects.addAll(leak.begunBy()));
    List<StateRecord> failures = Origins.of(ancestry, effects).value();
    long later = stillDown(history, failures, moment, unbroken);

    for (PathHistory.Phase phase : path.during(moment + 1, later)) {
      if (phase.from() > moment
          && whole.stream().anyMatch(leak -> leak.to() == phase.from())
          && (phase.failing().isEmpty()
              || !Origins.of(ancestry, phase.changes()).value().stream()
                  .allMatch(origin -> origin.source() == null || failures.contains(origin)))) {
        later = phase.from() - 1;
        break;
      }
    }
    long at = later;
    List<Leak> then =
        path.leaks().stream()
            .filter(
                leak ->
                    leak.covers(at)
                        && spell.own(path.at(at).failing()).stream()
                            .anyMatch(branch -> branch.site().equals(leak.site()))
                        && (whole.contains(leak)
                            || whole.stream()
                                .anyMatch(first -> first.to() <= at && first.to() <= leak.from())))
            .toList();
    return at > moment && !then.isEmpty()
        ? Optional.of(new Rerouted(at, then, whole.stream().allMatch(leak -> leak.to() <= at)))
        : Optional.empty();
  }

  /** Whether a failure took a switch's route, and its packets were soon lost at another instead. */
  private static boolean isMovedOn(Ancestry ancestry, Leak leak) {
    if (leak.site().outcome() != Outcome.NO_ROUTE
        || leak.to() - leak.from() > Durations.TRANSIENT
        || leak.path().leaksBeginningAt(leak.to()).isEmpty()) {
      return false;
    }
    List<StateRecord> origins = Origins.of(ancestry, leak.begunBy()).value();
    return !origins.isEmpty() && origins.stream().allMatch(Origins::isFailure);
  }

  /**
   * A second failure may keep a port down after these are over, and then has the loss to itself.
   */
  private static long stillDown(
      History history, List<StateRecord> failures, long moment, long until) {
    List<Read.Select> reads = new ArrayList<>();
    for (StateRecord failure : failures) {
      Tuple.Key key = failure.tuple().key();
      if (Origins.isFailure(failure) && moment < until) {
        reads.add(
            new Read.Select(
                failure.device(), key.relation(), KeyFilter.exactly(key), moment, until));
      }
    }
    return history.<StateRecord>read(reads).stream()
        .flatMap(found -> found.items().stream())
        .filter(record -> record.time() > moment && Origins.isRecovery(record))
        .mapToLong(recovery -> recovery.time() - 1)
        .reduce(until, Math::min);
  }
}
