package io.fabricwise.recorder.store;

import io.fabricwise.model.codec.Wire;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The runs of counts or packets that no replica could supply, although this one holds older ones.
 * In order of seq, and never adjacent. Immutable.
 */
record Holes(List<Hole> all) {
  static final Holes NONE = new Holes(List.of());

  /** They are kept in memory, and in each manifest of the stream. */
  static final int LIMIT = 256;

  /**
   * @param hash the stream's hash at {@code lastSeq}
   * @param from all that is missing here is needed only from this time on
   * @param to a time before which all the entries through {@code lastSeq} lie, or {@link
   *     Catalog.Floor#UNKNOWN}
   */
  record Hole(long firstSeq, long lastSeq, long hash, long from, long to) {
    private Hole through(Hole next) {
      long end = to == Catalog.Floor.UNKNOWN ? next.to : Math.max(to, next.to);
      return new Hole(firstSeq, next.lastSeq, next.hash, Math.min(from, next.from), end);
    }

    void write(Wire.Out out) {
      for (long number : new long[] {firstSeq, lastSeq, hash, from, to}) {
        out.unsigned(number);
      }
    }

    static Hole read(Wire.In in) {
      return new Hole(in.unsigned(), in.unsigned(), in.unsigned(), in.unsigned(), in.unsigned());
    }
  }

  @Nullable Hole at(long seq) {
    Hole next = firstFrom(seq);
    return next != null && next.firstSeq() <= seq ? next : null;
  }

  /** The first that does not end before this seq. */
  @Nullable Hole firstFrom(long seq) {
    for (Hole hole : all) {
      if (hole.lastSeq() >= seq) {
        return hole;
      }
    }
    return null;
  }

  /** The new one overlaps no other. */
  Holes with(Hole added) {
    List<Hole> merged = new ArrayList<>();
    for (Hole hole :
        Stream.concat(all.stream(), Stream.of(added))
            .sorted(Comparator.comparingLong(Hole::firstSeq))
            .toList()) {
      boolean adjacent = !merged.isEmpty() && merged.getLast().lastSeq() + 1 == hole.firstSeq();
      merged.add(adjacent ? merged.removeLast().through(hole) : hole);
    }
    return new Holes(List.copyOf(merged));
  }

  Holes after(long seq) {
    return new Holes(all.stream().filter(hole -> hole.firstSeq() > seq).toList());
  }

  /** The first extent that is sealed after a hole whose end is unknown gives it one. */
  Holes endingBy(long time) {
    if (all.isEmpty() || all.getLast().to() != Catalog.Floor.UNKNOWN) {
      return this;
    }
    List<Hole> dated = new ArrayList<>(all);
    Hole last = dated.removeLast();
    dated.add(new Hole(last.firstSeq(), last.lastSeq(), last.hash(), last.from(), time));
    return new Holes(List.copyOf(dated));
  }

  /** Ends a manifest, and adds nothing to that of a stream without holes. */
  void write(Wire.Out out) {
    all.forEach(hole -> hole.write(out));
  }

  static Holes read(Wire.In in) {
    List<Hole> all = new ArrayList<>();
    while (in.remaining() > 0) {
      all.add(Hole.read(in));
    }
    return all.isEmpty() ? NONE : new Holes(List.copyOf(all));
  }
}
