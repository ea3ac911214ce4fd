package io.fabricwise.diagnosis.read;

import com.google.common.collect.Lists;
import io.fabricwise.model.Cause;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.history.Coverage;
import io.fabricwise.model.history.Forgotten;
import io.fabricwise.model.history.History;
import io.fabricwise.model.history.Read;
import io.fabricwise.model.history.Reason;
import io.fabricwise.model.history.Result;
import io.fabricwise.model.history.SweptReads;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.IntStream;

/** Finds out whether sweeps have taken versions from among those that a read found. */
final class SweptVersions {
  private static final int READS_AT_ONCE = 4096;

  /** The version that a read gave for a citation's time, and the coverage that came with it. */
  record Found(Citation citation, StateRecord version, Coverage coverage) {}

  /** Which versions matter, of those before the first that a read found in each incarnation. */
  enum Earlier {
    NONE,
    WITHIN_THE_SPAN,
    /** Also the one that was current when the span began. */
    WITH_THE_OPENING
  }

  /** One key's versions, as a read found them, and the times between which they matter. */
  record Span(Cause.ByKey key, Result<StateRecord> found, long since, long until, Earlier earlier) {
    /** See {@link SpelledKey#coverage}. Only the order of several edits can depend on it. */
    boolean mayLackASpelling() {
      return earlier == Earlier.WITH_THE_OPENING
          && found.coverage().holes().stream()
              .filter(hole -> hole.reason() == Reason.EXPIRED && !hole.isFloor())
              .anyMatch(hole -> hole.from() < until && since < hole.to());
    }
  }

  /** Its span is broken if the read gives a time after {@code harmlessThrough}. */
  private record Lookback(int span, Read.Select read, long harmlessThrough) {}

  private record Probe(int span, Citation citation, RecordId expected) {}

  private final History history;

  SweptVersions(History history) {
    this.history = history;
  }

  /** Those that a swept version {@linkplain Citation#mayHaveBeenSwept may have replaced} unseen. */
  Map<Citation, Reason> doubts(List<Found> all) {
    List<Found> doubtful =
        all.stream().filter(each -> each.citation().mayHaveBeenSwept(each.coverage())).toList();
    Iterator<Result<StateRecord>> toFloor =
        read(doubtful, each -> each.citation().through(each.coverage().expiredBefore()));
    Map<Citation, Reason> doubts = new LinkedHashMap<>();
    for (Found each : doubtful) {
      each.citation()
          .doubt(each.version(), each.coverage(), toFloor.next())
          .ifPresent(reason -> doubts.put(each.citation(), reason));
    }
    List<Found> open = doubtful.stream().filter(it -> doubts.containsKey(it.citation())).toList();
    Iterator<Result<StateRecord>> lifetimes =
        read(open, each -> each.citation().lifetimeOf(each.version()));
    for (Found each : open) {
      if (each.citation().isWithin(lifetimes.next())) {
        doubts.remove(each.citation());
      }
    }
    return doubts;
  }

  /** The places of the spans that may lack a version: before their first, or after any. */
  BitSet broken(List<Span> spans) {
    List<Probe> probes = new ArrayList<>();
    for (int i = 0; i < spans.size(); i++) {
      addProbes(i, spans.get(i), probes);
    }
    BitSet broken = withoutTheirFirst(spans);
    IntStream.range(0, spans.size())
        .filter(i -> spans.get(i).mayLackASpelling())
        .forEach(broken::set);
    for (List<Probe> batch : Lists.partition(probes, READS_AT_ONCE)) {
      Iterator<Result<StateRecord>> results =
          read(batch, probe -> probe.citation().through(probe.citation().time()));
      List<Found> found = new ArrayList<>();
      for (Probe probe : batch) {
        Result<StateRecord> result = results.next();
        result.items().stream()
            .filter(version -> version.id().equals(probe.expected()))
            .findFirst()
            .ifPresentOrElse(
                version -> found.add(new Found(probe.citation(), version, result.coverage())),
                () -> broken.set(probe.span()));
      }
      Map<Citation, Reason> doubts = doubts(found);
      batch.stream()
          .filter(probe -> doubts.containsKey(probe.citation()))
          .forEach(probe -> broken.set(probe.span()));
    }
    return broken;
  }

  private BitSet withoutTheirFirst(List<Span> spans) {
    List<Lookback> lookbacks = new ArrayList<>();
    for (int i = 0; i < spans.size(); i++) {
      addLookbacks(i, spans.get(i), lookbacks);
    }
    BitSet broken = new BitSet();
    for (List<Lookback> batch : Lists.partition(lookbacks, READS_AT_ONCE)) {
      Iterator<Result<StateRecord>> results = read(batch, Lookback::read);
      for (Lookback each : batch) {
        Result<StateRecord> result = results.next();
        if (!result.coverage().reachable() || SweptReads.in(result) > each.harmlessThrough()) {
          broken.set(each.span());
        }
      }
    }
    return broken;
  }

  private static void addLookbacks(int place, Span span, List<Lookback> lookbacks) {
    Coverage coverage = span.found().coverage();
    long since = Math.max(0, span.since());
    long end = Math.min(span.until(), coverage.expiredBefore());
    if (span.earlier() == Earlier.NONE || since >= end) {
      return;
    }
    Tuple.Key key = span.key().key();
    List<StateRecord> versions =
        span.found().items().stream().filter(each -> each.tuple().key().equals(key)).toList();
    if (versions.stream()
        .allMatch(each -> Forgotten.sparesEveryVersion(key.relation(), each.source()))) {
      return;
    }
    long harmless = span.earlier() == Earlier.WITH_THE_OPENING ? 0 : since;
    long opening = coverage.incarnationAt(since);
    for (Coverage.Life life : coverage.lives()) {
      long incarnation = life.incarnation();
      if (incarnation >= opening && life.began() < end) {
        Optional<StateRecord> first =
            versions.stream().filter(each -> each.id().incarnation() == incarnation).findFirst();
        if (first.filter(version -> version.time() <= since).isEmpty()) {
          // With no version left to ask about, any expired record may have been one.
          Read.Select read =
              first
                  .map(SweptReads::before)
                  .orElseGet(
                      () -> SweptReads.between(span.key().device(), incarnation, harmless, end));
          lookbacks.add(new Lookback(place, read, harmless));
        }
      }
    }
  }

  /** Asks for each version at the last moment, below the floor, at which it should be current. */
  private static void addProbes(int place, Span span, List<Probe> probes) {
    Coverage coverage = span.found().coverage();
    long end = Math.min(span.until(), coverage.expiredBefore());
    end = Math.min(end, coverage.completeThrough() + 1);
    for (StateRecord version : span.found().items().reversed()) {
      if (version.time() < end && version.tuple().key().equals(span.key().key())) {
        long restart =
            coverage.lives().stream()
                .filter(life -> life.incarnation() > version.id().incarnation())
                .mapToLong(Coverage.Life::began)
                .reduce(end, Math::min);
        if (version.time() < restart) {
          probes.add(new Probe(place, new Citation(span.key(), restart - 1, false), version.id()));
        }
        end = version.time();
      }
    }
  }

  private <T> Iterator<Result<StateRecord>> read(List<T> those, Function<T, Read.Select> select) {
    return those.isEmpty()
        ? Collections.emptyIterator()
        : history.<StateRecord>read(those.stream().map(select).toList()).iterator();
  }
}
