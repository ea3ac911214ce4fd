package io.fabricwise.recorder.store;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.fabricwise.model.StreamId;
import io.fabricwise.model.StreamKind;
import io.fabricwise.recorder.store.index.LastChanges;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One device's streams at one moment. It is replaced whenever one comes, goes, or is paged in or
 * out, and a stream is paged in before it changes.
 *
 * @param resident by kind and then by incarnation. The last confirmed streams of changes are here
 * @param pagedOut by incarnation
 * @param totals of all that have been paged out. One that is resident again says as much, or more
 */
record StoredDevice(List<StoredStream> resident, List<PagedOutStream> pagedOut, Totals totals) {
  static final StoredDevice NONE = new StoredDevice(List.of(), List.of(), Totals.NONE);

  record Totals(SweptFloor.Level swept, LastChanges changes, long markTime) {
    static final Totals NONE = new Totals(SweptFloor.Level.NONE, LastChanges.NONE, 0);

    Totals with(PagedOutHeader header, SweptFloor.Level level) {
      return new Totals(
          swept.plus(level),
          changes.with(header.changes()),
          Math.max(markTime, header.mark().time()));
    }
  }

  boolean isEmpty() {
    return resident.isEmpty() && pagedOut.isEmpty();
  }

  /** What sweeps have taken from all of them. */
  SweptFloor.Level swept() {
    SweptFloor.Level all = totals.swept();
    for (StoredStream stream : resident) {
      all = all.plus(stream.swept().level());
    }
    return all;
  }

  /** By kind and then by incarnation. */
  List<StreamLog> all() {
    return ImmutableList.copyOf(
        Iterables.<StreamLog>mergeSorted(
            List.of(pagedOut, resident), Comparator.comparing(StreamLog::id)));
  }

  /** The streams of changes, by incarnation. Each is read from the disk as it is reached. */
  Iterable<StoredStream> state() {
    return Iterables.transform(
        Iterables.filter(all(), log -> log.id().kind() == StreamKind.STATE),
        log -> log instanceof PagedOutStream out ? out.open() : (StoredStream) log);
  }

  /** Reads it from the disk if need be. */
  @Nullable StoredStream find(StreamId id) {
    int place = placeOf(id);
    if (place >= 0) {
      return resident.get(place);
    }
    PagedOutStream out = id.kind() == StreamKind.STATE ? pagedOut(id.incarnation()) : null;
    return out == null ? null : out.open();
  }

  /** Reads nothing from the disk. */
  @Nullable StreamLog stateOf(long incarnation) {
    PagedOutStream out = pagedOut(incarnation);
    return out != null ? out : residentState(incarnation);
  }

  private @Nullable StoredStream residentState(long incarnation) {
    for (StoredStream stream : resident) {
      if (stream.id().kind() == StreamKind.STATE && stream.incarnation() == incarnation) {
        return stream;
      }
    }
    return null;
  }

  /** Of an incarnation whose changes are here. */
  GapSummary.View gapsOf(long incarnation) {
    PagedOutStream out = pagedOut(incarnation);
    return out != null ? out.gaps() : requireNonNull(residentState(incarnation)).gaps();
  }

  /** Of each stream of changes, by incarnation. */
  List<GapSummary.View> gaps() {
    List<GapSummary.View> gaps = new ArrayList<>(pagedOut.size() + 2);
    int next = 0;
    for (StoredStream stream : resident) {
      if (stream.id().kind() == StreamKind.STATE) {
        while (next < pagedOut.size() && pagedOut.get(next).incarnation() < stream.incarnation()) {
          gaps.add(pagedOut.get(next++).gaps());
        }
        gaps.add(stream.gaps());
      }
    }
    while (next < pagedOut.size()) {
      gaps.add(pagedOut.get(next++).gaps());
    }
    return gaps;
  }

  @Nullable PagedOutStream pagedOut(long incarnation) {
    int place = placeOf(incarnation);
    return place < 0 ? null : pagedOut.get(place);
  }

  private int placeOf(StreamId id) {
    return Collections.binarySearch(Lists.transform(resident, StoredStream::id), id);
  }

  private int placeOf(long incarnation) {
    return Collections.binarySearch(
        Lists.transform(pagedOut, PagedOutStream::incarnation), incarnation);
  }

  StoredDevice with(StoredStream stream) {
    return new StoredDevice(inserted(resident, placeOf(stream.id()), stream), pagedOut, totals);
  }

  StoredDevice with(PagedOutStream stream, Totals more) {
    return new StoredDevice(
        resident, inserted(pagedOut, placeOf(stream.incarnation()), stream), more);
  }

  private static <T> List<T> inserted(List<T> sorted, int place, T item) {
    List<T> longer = new ArrayList<>(sorted.size() + 1);
    longer.addAll(sorted);
    longer.add(place < 0 ? -place - 1 : place + 1, item);
    return Collections.unmodifiableList(longer);
  }

  StoredDevice without(StoredStream stream) {
    return new StoredDevice(removed(resident, stream), pagedOut, totals);
  }

  StoredDevice without(PagedOutStream stream) {
    return new StoredDevice(
        resident, removed(pagedOut, stream), pagedOut.size() > 1 ? totals : Totals.NONE);
  }

  private static <T> List<T> removed(List<T> items, T item) {
    List<T> shorter = new ArrayList<>(items);
    shorter.remove(item);
    return Collections.unmodifiableList(shorter);
  }
}
