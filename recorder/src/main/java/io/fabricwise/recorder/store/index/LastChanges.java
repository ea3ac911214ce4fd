package io.fabricwise.recorder.store.index;

import io.fabricwise.model.codec.Wire;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * For each of a device's relations, a time after which it has not changed. Relations are told apart
 * by a hash, so the time may be later than it need be, and never earlier. Immutable.
 */
public final class LastChanges {
  public static final LastChanges NONE = new LastChanges(new int[0], new long[0]);

  private final int[] relations;
  private final long[] times;

  private LastChanges(int[] relations, long[] times) {
    this.relations = relations;
    this.times = times;
  }

  static LastChanges of(Int2LongMap timeOfRelation) {
    int[] relations = timeOfRelation.keySet().toIntArray();
    Arrays.sort(relations);
    long[] times = new long[relations.length];
    Arrays.setAll(times, i -> timeOfRelation.get(relations[i]));
    return new LastChanges(relations, times);
  }

  /** 0 if the device has never recorded the relation. */
  public long of(String relation) {
    int at = Arrays.binarySearch(relations, Terms.relationOf(relation));
    return at < 0 ? 0 : times[at];
  }

  /** The later of the two times, for each relation. */
  public LastChanges with(LastChanges other) {
    if (relations.length == 0) {
      return other;
    }
    Int2LongMap both = new Int2LongOpenHashMap();
    addTo(both);
    other.addTo(both);
    return of(both);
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
        && Arrays.equals(times, that.times);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(times);
  }

  public void writeTo(Wire.Out out) {
    out.unsigned(relations.length);
    for (int i = 0; i < relations.length; i++) {
      out.unsigned(relations[i]);
      out.signed(times[i] - (i == 0 ? 0 : times[i - 1]));
    }
  }

  public static LastChanges read(Wire.In in) {
    int[] relations = new int[in.count()];
    long[] times = new long[relations.length];
    for (int i = 0; i < relations.length; i++) {
      relations[i] = (int) in.unsigned();
      times[i] = in.signed() + (i == 0 ? 0 : times[i - 1]);
    }
    return new LastChanges(relations, times);
  }
}
