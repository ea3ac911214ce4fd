package io.fabricwise.model;

import com.google.common.collect.Comparators;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One field of a tuple. Each JSON value has exactly one form here, so a value is equal to itself
 * after a trip through JSON.
 */
public sealed interface Value extends Comparable<Value>
    permits Value.Text, Value.Int, Value.Bool, Value.Items, Value.Json, Prefix {

  /**
   * Text, or a prefix if the text is one in canonical form. Use this rather than {@code new Text}.
   */
  static Value of(String text) {
    Prefix prefix = Prefix.ifCanonical(text);
    return prefix != null ? prefix : new Text(text);
  }

  static Int of(long number) {
    return new Int(number);
  }

  static Bool of(boolean truth) {
    return truth ? Bool.TRUE : Bool.FALSE;
  }

  static Items of(List<? extends Value> items) {
    return new Items(List.copyOf(items));
  }

  /** The value as a person would write it, without quotes. */
  @Override
  String toString();

  /** Orders by kind, then by content. */
  @Override
  default int compareTo(Value other) {
    if (this instanceof Text a && other instanceof Text b) {
      return a.text().compareTo(b.text());
    } else if (this instanceof Int a && other instanceof Int b) {
      return Long.compare(a.number(), b.number());
    } else if (this instanceof Prefix a && other instanceof Prefix b) {
      return Prefix.compare(a, b);
    } else if (this instanceof Items a && other instanceof Items b) {
      return Comparators.lexicographical(Comparator.<Value>naturalOrder())
          .compare(a.items(), b.items());
    }
    return getClass() == other.getClass()
        ? toString().compareTo(other.toString())
        : getClass().getName().compareTo(other.getClass().getName());
  }

  record Text(String text) implements Value {
    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof Text that && text.equals(that.text);
    }

    @Override
    public int hashCode() {
      return text.hashCode();
    }

    @Override
    public String toString() {
      return text;
    }
  }

  record Int(long number) implements Value {
    @Override
    public String toString() {
      return Long.toString(number);
    }
  }

  record Bool(boolean truth) implements Value {
    private static final Bool TRUE = new Bool(true);
    private static final Bool FALSE = new Bool(false);

    @Override
    public String toString() {
      return Boolean.toString(truth);
    }
  }

  record Items(List<Value> items) implements Value {
    @Override
    public String toString() {
      return items.toString();
    }
  }

  /** Any other JSON (null, a fraction, a huge number, an object), kept as compact text. */
  record Json(String json) implements Value {
    @Override
    public String toString() {
      return json;
    }
  }
}
