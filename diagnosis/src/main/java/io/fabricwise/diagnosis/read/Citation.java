package io.fabricwise.diagnosis.read;

import io.fabricwise.model.Cause;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.history.Coverage;
import io.fabricwise.model.history.KeyFilter;
import io.fabricwise.model.history.LifetimeReads;
import io.fabricwise.model.history.Lookup;
import io.fabricwise.model.history.Read;
import io.fabricwise.model.history.Reason;
import io.fabricwise.model.history.Result;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * A cause cited by key at a time. A recorder gives the version that was current then, or none. But
 * the sweeps of release 0.1.0 left no trace of when a kept version was replaced, so where they have
 * been, the version found may be older than the one meant.
 *
 * @param own whether a device cites one of its own keys
 */
public record Citation(Cause.ByKey cause, long time, boolean own) {
  public Citation(Cause.ByKey cause, StateRecord by) {
    this(cause, by.time(), cause.device().equals(by.device()));
  }

  /**
   * Whether a version that is no younger than the citing record comes after it all the same: it is
   * that record, follows it in its stream, or was caused by one that does.
   */
  public static boolean comesAfter(StateRecord version, StateRecord citing) {
    return version.time() == citing.time() && follows(version, citing);
  }

  static boolean follows(StateRecord version, StateRecord citing) {
    return Stream.concat(Stream.of(version.id()), version.causes().stream())
        .anyMatch(
            each ->
                each instanceof RecordId id
                    && id.stream().equals(citing.id().stream())
                    && id.seq() >= citing.id().seq());
  }

  /** Reads the versions of this very instant, and the one before them. */
  public Read.Select withinTheInstant() {
    return new Citation(cause, time - 1, own).through(time);
  }

  /** The version that is cited, of those that {@link #withinTheInstant} found. */
  public Lookup<StateRecord> among(Result<StateRecord> versions, StateRecord citing) {
    return versions.items().stream()
        .filter(each -> each.tuple().key().equals(cause.key()))
        .takeWhile(each -> !comesAfter(each, citing))
        .reduce((_, later) -> later)
        .<Lookup<StateRecord>>map(Lookup.Found::new)
        .orElseGet(
            () ->
                new Lookup.Missing<>(
                    versions
                        .coverage()
                        .unknownToCitation(time - 1, false)
                        .orElse(Reason.UNRECORDED)));
  }

  /** Never within one stream, where the citing record precedes whatever replaced its cause. */
  public boolean mayHaveBeenSwept(Coverage coverage) {
    long floor = coverage.expiredBefore();
    return time < floor
        && !coverage.forgotten().keepsVersionsExact()
        && !(own && coverage.incarnationAt(time) == coverage.incarnationAt(floor));
  }

  /** Reads the version that is cited, and those that follow it up to a time. */
  public Read.Select through(long until) {
    return new Read.Select(
        cause.device(), cause.key().relation(), KeyFilter.exactly(cause.key()), time, until, true);
  }

  /** Reads how long the version found is known to have lasted. */
  public Read.Select lifetimeOf(StateRecord found) {
    return LifetimeReads.of(found.id(), time);
  }

  /** Whether that dispels a {@link #doubt}. */
  public boolean isWithin(Result<StateRecord> lifetime) {
    return LifetimeReads.in(lifetime).stream().anyMatch(each -> time <= each.through());
  }

  /**
   * Why the version found cannot be trusted, if it cannot. A sweep keeps a key's last version, so
   * if none follows this one up to the floor, none was removed.
   *
   * @param coverage what came with the version
   * @param toFloor the result of reading {@link #through} that coverage's floor
   */
  public Optional<Reason> doubt(StateRecord found, Coverage coverage, Result<StateRecord> toFloor) {
    Coverage second = toFloor.coverage();
    if (!second.reachable()) {
      return Optional.of(second.whyUnread());
    }
    // The second read may come from a replica that is behind, or that has swept further.
    long floor = coverage.expiredBefore();
    boolean comparable =
        second.expiredBefore() <= floor
            && second.completeThrough() >= Math.min(floor, coverage.completeThrough());
    List<StateRecord> versions =
        toFloor.items().stream().filter(each -> each.tuple().key().equals(cause.key())).toList();
    return comparable && versions.equals(List.of(found))
        ? Optional.empty()
        : Optional.of(Reason.EXPIRED);
  }
}
