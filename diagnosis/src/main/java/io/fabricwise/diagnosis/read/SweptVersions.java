package io.fabricwise.diagnosis.read;

import com.google.common.collect.Lists;
import io.fabricwise.model.Cause;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.history.Coverage;
import io.fabricwise.model.history.History;
import io.fabricwise.model.history.Read;
import io.fabricwise.model.history.Reason;
import io.fabricwise.model.history.Result;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/** Finds out whether sweeps have taken versions from among those that a read found. */
final class SweptVersions {
  private static final int READS_AT_ONCE = 4096;

  /** The version that a read gave for a citation's time, and the coverage that came with it. */
  record Found(Citation citation, StateRecord version, Coverage coverage) {}

  /** One key's versions, as a read found them, and the time until which they matter. */
  record Span(Cause.ByKey key, Result<StateRecord> found, long until) {}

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

  /** The places of the spans in which some version is not known to have lasted until the next. */
  BitSet broken(List<Span> spans) {
    List<Probe> probes = new ArrayList<>();
    for (int i = 0; i < spans.size(); i++) {
      addProbes(i, spans.get(i), probes);
    }
    BitSet broken = new BitSet();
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
