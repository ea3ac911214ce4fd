package io.fabricwise.model;

import java.util.List;

/** What decoded tuples take on the heap, or a little more. */
public final class TupleBytes {
  private static final int TUPLE = 48;
  private static final int SMALL_VALUE = 40;

  /** A value, its string or list, and that one's array. */
  private static final int WRAPPED = 64;

  private static final int SHAPE = 192;

  private TupleBytes() {}

  /** Without its shape, which tuples share. */
  public static int of(Tuple tuple) {
    int bytes = TUPLE;
    for (int i = 0; i < tuple.shape().size(); i++) {
      bytes += of(tuple.get(i));
    }
    return bytes;
  }

  public static int of(Shape shape) {
    int bytes = SHAPE + of(shape.relation());
    for (int i = 0; i < shape.size(); i++) {
      bytes += of(shape.name(i));
    }
    return bytes;
  }

  public static int of(Value value) {
    if (value instanceof Value.Text text) {
      return of(text.text());
    } else if (value instanceof Value.Json json) {
      return of(json.json());
    }
    return value instanceof Value.Items items ? of(items.items()) : SMALL_VALUE;
  }

  public static int of(List<Value> values) {
    return WRAPPED + values.stream().mapToInt(TupleBytes::of).sum();
  }

  /** One character beyond Latin-1 makes all of a string's take two bytes. */
  public static int of(String text) {
    int all = 0;
    for (int i = 0; i < text.length(); i++) {
      all |= text.charAt(i);
    }
    return WRAPPED + (all > 0xFF ? 2 : 1) * text.length();
  }
}
