package io.fabricwise.recorder.store;

import static java.util.Objects.requireNonNull;

import io.fabricwise.model.Expired;
import io.fabricwise.model.Gaps;
import io.fabricwise.model.Op;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.StreamKind;
import io.fabricwise.model.codec.Wire;
import io.fabricwise.model.history.Coverage;
import io.fabricwise.model.history.Reason;
import io.fabricwise.model.history.WholePast;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The holes that one incarnation's gap and restated records make, in bounded memory. It depends on
 * their order alone, so replicas agree. Merging only ever makes more time unknown.
 */
final class GapSummary {
  /** Beyond this many, a hole that overlaps the last one is merged with it. */
  private static final int FEW_HOLES = 64;

  /** At this many, the half that lie closest together are merged. */
  static final int MOST_HOLES = 4096;

  /**
   * A gap in a kind of stream, or else a restated record.
   *
   * @param from for one that stands in for an expired record, the earliest time that this may have
   *     had
   */
  record Event(
      RecordId id, long time, @Nullable StreamKind kind, long from, long to, boolean expired) {
    /** {@code previousTime} is that of the record before it, or 0. */
    static Event of(StateRecord record, long previousTime) {
      if (record.op() != Op.GAP) {
        return restated(record.id(), record.time());
      }
      Gaps.Gap gap = Gaps.read(record.tuple());
      boolean expired = Expired.standsIn(record);
      long from = expired ? Math.max(previousTime, Expired.after(record) + 1) : gap.from();
      long to = expired ? Math.max(record.time(), gap.to()) : gap.to();
      return new Event(record.id(), record.time(), gap.stream(), from, to, expired);
    }

    static Event restated(RecordId id, long time) {
      return new Event(id, time, null, 0, 0, false);
    }

    Event through(Event later) {
      return new Event(id, time, kind, from, Math.max(to, later.to), expired);
    }

    Coverage.Edge edge() {
      return kind == null
          ? Coverage.Edge.restated(id.incarnation(), time)
          : new Coverage.Edge(id.incarnation(), kind, from, to);
    }

    StateRecord record() {
      if (expired) {
        return new Expired(id, id.seq(), time, to, "").recordsAfter(from - 1).getFirst();
      }
      return kind == null
          ? new StateRecord(id, time, Op.RESTATED, Gaps.RESTATED, "", List.of(), null)
          : new StateRecord(id, time, Op.GAP, Gaps.gap(kind, from, to, ""), "", List.of(), null);
    }
  }

  /**
   * @param edges the few records whose meaning depends on the other incarnations
   * @param holes the rest, by kind of stream
   * @param leftOut the stretches of time that exports which were recorded here had lost, oldest
   *     first. Each has the id of its first record
   */
  record View(
      List<Coverage.Edge> edges, Map<StreamKind, List<Coverage.Hole>> holes, List<Event> leftOut) {
    private static final View NONE = new View(List.of(), Map.of(), List.of());
    private static final StreamKind[] KINDS = StreamKind.values();

    /** Times are written as differences, the first of them from the incarnation's beginning. */
    byte[] toBytes(long began) {
      Wire.Out out = new Wire.Out();
      out.unsigned(edges.size());
      for (Coverage.Edge edge : edges) {
        out.unsigned(edge.isGap() ? 1 : 0);
        writeSpan(out, began, edge.from(), edge.to());
      }
      out.unsigned(holes.size());
      holes.forEach(
          (kind, each) -> {
            out.unsigned(kind.ordinal());
            out.unsigned(each.size());
            each.forEach(hole -> writeSpan(out, began, hole.from(), hole.to()));
          });
      out.unsigned(leftOut.size());
      for (Event stretch : leftOut) {
        out.unsigned(stretch.id().seq());
        out.signed(stretch.time() - began);
        out.unsigned(requireNonNull(stretch.kind()).ordinal());
        writeSpan(out, began, stretch.from(), stretch.to());
      }
      return out.toBytes();
    }

    private static void writeSpan(Wire.Out out, long began, long from, long to) {
      out.signed(from - began);
      out.signed(to - from);
    }

    static View read(Wire.In in, String device, long incarnation, long began) {
      List<Coverage.Edge> edges = new ArrayList<>(2);
      for (int left = in.count(); left > 0; left--) {
        StreamKind gapIn = in.unsigned() == 0 ? null : StreamKind.STATE;
        long from = began + in.signed();
        edges.add(new Coverage.Edge(incarnation, gapIn, from, from + in.signed()));
      }
      int kinds = in.count();
      Map<StreamKind, List<Coverage.Hole>> holes =
          kinds == 0 ? Map.of() : new EnumMap<>(StreamKind.class);
      for (; kinds > 0; kinds--) {
        List<Coverage.Hole> each = new ArrayList<>();
        holes.put(in.oneOf(KINDS), each);
        for (int left = in.count(); left > 0; left--) {
          long from = began + in.signed();
          each.add(new Coverage.Hole(from, from + in.signed(), Reason.GAP));
        }
      }
      List<Event> leftOut = new ArrayList<>(0);
      for (int left = in.count(); left > 0; left--) {
        RecordId id = new RecordId(device, incarnation, in.unsigned());
        long time = began + in.signed();
        StreamKind kind = in.oneOf(KINDS);
        long from = began + in.signed();
        leftOut.add(new Event(id, time, kind, from, from + in.signed(), true));
      }
      return new View(edges, holes, leftOut);
    }
  }

  private final Map<StreamKind, List<Coverage.Hole>> holes = new EnumMap<>(StreamKind.class);
  private @Nullable Event firstGap;
  private @Nullable Event firstRestated;
  private @Nullable Event openGap;
  private final List<Event> leftOut = new ArrayList<>(0);
  private @Nullable RecordId last;

  void add(Event event) {
    last = event.id();
    StreamKind kind = event.kind();
    if (event.expired()) {
      leaveOut(event);
    } else if (kind == StreamKind.STATE) {
      openGap = openGap == null || event.from() < openGap.from() ? event : openGap;
    } else if (kind != null) {
      addHole(kind, event.from(), event.to() + 1);
    } else if (firstRestated == null) {
      firstRestated = event;
      firstGap = openGap;
      openGap = null;
    } else if (openGap != null) {
      addHole(StreamKind.STATE, openGap.from(), event.time());
      openGap = null;
    }
  }

  private void leaveOut(Event event) {
    boolean joins = !leftOut.isEmpty() && event.from() <= leftOut.getLast().to() + 1;
    leftOut.add(joins ? leftOut.removeLast().through(event) : event);
    if (leftOut.size() > WholePast.MOST) {
      Event second = leftOut.remove(1);
      leftOut.set(0, leftOut.getFirst().through(second));
    }
  }

  private void addHole(StreamKind kind, long from, long to) {
    if (from >= to) {
      return;
    }
    List<Coverage.Hole> known = holes.computeIfAbsent(kind, _ -> new ArrayList<>());
    Coverage.Hole hole = new Coverage.Hole(from, to, Reason.GAP);
    if (known.size() >= FEW_HOLES && from <= known.getLast().to() && known.getLast().from() <= to) {
      hole = hull(known.removeLast(), hole);
    }
    known.add(hole);
    if (known.size() >= MOST_HOLES) {
      holes.put(kind, halved(known));
    }
  }

  private static Coverage.Hole hull(Coverage.Hole one, Coverage.Hole other) {
    return new Coverage.Hole(
        Math.min(one.from(), other.from()), Math.max(one.to(), other.to()), Reason.GAP);
  }

  private static List<Coverage.Hole> halved(List<Coverage.Hole> all) {
    all.sort(Comparator.comparingLong(Coverage.Hole::from));
    long[] distances = new long[all.size()];
    long reach = all.getFirst().to();
    for (int i = 1; i < all.size(); i++) {
      distances[i] = all.get(i).from() - reach;
      reach = Math.max(reach, all.get(i).to());
    }
    // Of those that are equally close, the oldest.
    Set<Integer> closest =
        IntStream.range(1, all.size())
            .boxed()
            .sorted(Comparator.comparingLong(i -> distances[i]))
            .limit(all.size() / 2)
            .collect(Collectors.toSet());
    List<Coverage.Hole> merged = new ArrayList<>();
    for (int i = 0; i < all.size(); i++) {
      merged.add(
          i > 0 && (distances[i] <= 0 || closest.contains(i))
              ? hull(merged.removeLast(), all.get(i))
              : all.get(i));
    }
    return merged;
  }

  GapSummary copy() {
    GapSummary copy = new GapSummary();
    holes.forEach((kind, each) -> copy.holes.put(kind, new ArrayList<>(each)));
    copy.firstGap = firstGap;
    copy.firstRestated = firstRestated;
    copy.openGap = openGap;
    copy.leftOut.addAll(leftOut);
    copy.last = last;
    return copy;
  }

  /** Nothing may be added afterwards. */
  View view() {
    return last == null
        ? View.NONE
        : new View(
            Stream.of(firstGap, firstRestated, openGap)
                .filter(Objects::nonNull)
                .map(Event::edge)
                .toList(),
            holes.isEmpty() ? Map.of() : holes,
            leftOut);
  }

  private static List<StateRecord> recordsOf(@Nullable Event... events) {
    return Arrays.stream(events).filter(Objects::nonNull).map(Event::record).toList();
  }

  /** Records from which {@link #add} makes this again. */
  List<StateRecord> records() {
    List<StateRecord> records = new ArrayList<>(recordsOf(firstGap, firstRestated));
    leftOut.forEach(stretch -> records.add(stretch.record()));
    holes.forEach(
        (kind, each) -> {
          RecordId id = requireNonNull(last);
          for (Coverage.Hole hole : each) {
            records.add(new Event(id, hole.to(), kind, hole.from(), hole.to() - 1, false).record());
            if (kind == StreamKind.STATE) {
              records.add(Event.restated(id, hole.to()).record());
            }
          }
        });
    records.addAll(recordsOf(openGap));
    return records;
  }
}
