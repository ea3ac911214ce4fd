package io.fabricwise.recorder.store.index;

import io.fabricwise.model.codec.Wire;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.Arrays;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * For each of a device's relations, a time after which it has not changed. Relations are told apart
 * by a hash, so the time may be later than it need be, and never earlier. Immutable.
 */
public final class LastChanges {
  public static final LastChanges NONE = new LastChanges(new int[0], new long[0], new int[0]);

  /** Sizes are counted up to this. */
  public static final int MANY = 1 << 13;

  private final int[] relations;
  private final long[] times;
  private final int[] sizes;

  private LastChanges(int[] relations, long[] times, int[] sizes) {
    this.sizes = sizes;
    this.relations = relations;
    this.times = times;
  }

  static LastChanges of(Int2LongMap timeOfRelation, IntUnaryOperator sizeOfRelation) {
    int[] relations = timeOfRelation.keySet().toIntArray();
    Arrays.sort(relations);
    long[] times = new long[relations.length];
    Arrays.setAll(times, i -> timeOfRelation.get(relations[i]));
    int[] sizes = new int[relations.length];
    Arrays.setAll(sizes, i -> Math.min(MANY, sizeOfRelation.applyAsInt(relations[i])));
    return new LastChanges(relations, times, sizes);
  }

  /** 0 if the device has never recorded the relation. */
  public long of(String relation) {
    int at = Arrays.binarySearch(relations, Terms.relationOf(relation));
    return at < 0 ? 0 : times[at];
  }

  /** About how many records the relation has ever had, or {@link #MANY}. Only a hint. */
  public int size(String relation) {
    return size(Terms.relationOf(relation));
  }

  private int size(int relation) {
    int at = Arrays.binarySearch(relations, relation);
    return at < 0 ? 0 : sizes[at];
  }

  /** The later of the two times, for each relation. */
  public LastChanges with(LastChanges other) {
    if (relations.length == 0) {
      return other;
    }
    Int2LongMap both = new Int2LongOpenHashMap();
    addTo(both);
    other.addTo(both);
    return of(both, relation -> size(relation) + other.size(relation));
  }

  /** The same, with one more change. */
  public LastChanges with(String relation, long time) {
    int at = Arrays.binarySearch(relations, Terms.relationOf(relation));
    if (at < 0) {
      return with(
          new LastChanges(
              new int[] {Terms.relationOf(relation)}, new long[] {time}, new int[] {MANY}));
    }
    long[] later = times.clone();
    later[at] = Math.max(time, later[at]);
    return new LastChanges(relations, later, sizes);
  }

  void addTo(Int2LongMap timeOfRelation) {
    for (int i = 0; i < relations.length; i++) {
      timeOfRelation.mergeLong(relations[i], times[i], Math::max);
    }
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof LastChanges that
        && Arrays.equals(relations, that.relations)
        && Arrays.equals(times, that.times)
        && Arrays.equals(sizes, that.sizes);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(times);
  }

  public void writeTo(Wire.Out out) {
    writeTimes(out);
    for (int size : sizes) {
      out.unsigned(size);
    }
  }

  public static LastChanges read(Wire.In in) {
    LastChanges changes = readTimes(in);
    Arrays.setAll(changes.sizes, _ -> in.upTo(MANY));
    return changes;
  }

  /** The stored form. The index knows the sizes anyway. */
  void writeTimes(Wire.Out out) {
    out.unsigned(relations.length);
    for (int i = 0; i < relations.length; i++) {
      out.unsigned(relations[i]);
      out.signed(times[i] - (i == 0 ? 0 : times[i - 1]));
    }
  }

  static LastChanges readTimes(Wire.In in) {
    int[] relations = new int[in.count()];
    long[] times = new long[relations.length];
    for (int i = 0; i < relations.length; i++) {
      relations[i] = (int) in.unsigned();
      times[i] = in.signed() + (i == 0 ? 0 : times[i - 1]);
    }
    return new LastChanges(relations, times, new int[relations.length]);
  }
}
