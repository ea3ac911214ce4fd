package io.fabricwise.rules.lang;

import static java.util.stream.Collectors.joining;

import io.fabricwise.model.Prefix;
import io.fabricwise.model.Shape;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.Value;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A relation's name, kind and fields, and the way between its tuples and its rows. A row is the
 * location, then the key fields, then the value fields, in declared order.
 */
public final class Declaration {
  private static final Field LOCATION = new Field("the location", Type.TEXT);

  public enum Kind {
    /** Stored state, base or derived. */
    RELATION,
    /** Derived state that is sent out and not stored. */
    OUTPUT,
    /** Something that happens, such as a packet arriving. */
    EVENT
  }

  public record Field(String name, Type type) {}

  /** Where a shape has each column's field, or -1. */
  private static final class Layout {
    final Shape shape;
    final int[] indexes;

    Layout(Shape shape, List<Field> columns) {
      this.shape = shape;
      indexes = columns.stream().mapToInt(field -> shape.indexOf(field.name())).toArray();
    }
  }

  private final Kind kind;
  private final List<Field> key;
  private final List<Field> value;
  private final List<Field> columns;
  private final Shape shape;
  private final int[] tupleIndexes;
  private final Type[] types;

  /** A relation's tuples nearly always share a shape. Threads may race to set it, harmlessly. */
  private @Nullable Layout lastOther;

  public Declaration(Kind kind, String name, List<Field> key, List<Field> value) {
    this.kind = kind;
    this.key = List.copyOf(key);
    this.value = List.copyOf(value);
    columns = Stream.of(List.of(LOCATION), key, value).flatMap(List::stream).toList();
    shape = Shape.of(name, names(key), names(value));
    types = columns.stream().map(Field::type).toArray(Type[]::new);
    tupleIndexes = new Layout(shape, columns).indexes;
  }

  /** The declaration of an atom's relation. Refuses an unknown one, and a wrong arity. */
  public static Declaration of(Atom atom, Map<String, Declaration> declarations) {
    Declaration declaration = declarations.get(atom.relation());
    if (declaration == null) {
      throw new RuleException(atom.at(), "relation " + atom.relation() + " is not declared");
    } else if (atom.terms().size() != declaration.columns()) {
      throw new RuleException(
          atom.at(),
          "expected a location and %d fields, not %d, for %s"
              .formatted(declaration.columns() - 1, atom.terms().size() - 1, declaration));
    }
    return declaration;
  }

  public Kind kind() {
    return kind;
  }

  public String name() {
    return shape.relation();
  }

  public List<Field> key() {
    return key;
  }

  public List<Field> value() {
    return value;
  }

  public Shape shape() {
    return shape;
  }

  /** The length of a row. */
  public int columns() {
    return tupleIndexes.length;
  }

  /** How many columns identify a row: the location and the key fields. */
  public int keyColumns() {
    return 1 + shape.keySize();
  }

  public Field column(int column) {
    return columns.get(column);
  }

  /** Where its tuples have a column's field. */
  public int position(int column) {
    return tupleIndexes[column];
  }

  /** The column of a field, or -1. */
  public int columnOf(String field) {
    for (int column = 0; column < columns.size(); column++) {
      if (columns.get(column).name().equals(field)) {
        return column;
      }
    }
    return -1;
  }

  /**
   * The row of a tuple on a device, or null if the tuple lacks a declared field or has one of
   * another type. Fields that are not declared are ignored.
   */
  public Value @Nullable [] row(String device, Tuple tuple) {
    return row(device, tuple, -1, null);
  }

  /** The same, with a value for one column in place of the tuple's. */
  public Value @Nullable [] row(String device, Tuple tuple, int given, @Nullable Value value) {
    int[] indexes = indexesIn(tuple.shape());
    Value[] row = new Value[indexes.length];
    row[0] = new Value.Text(device);
    for (int column = 1; column < row.length; column++) {
      Value found =
          column == given ? value : indexes[column] < 0 ? null : tuple.get(indexes[column]);
      Value typed = found == null ? null : typed(found, types[column]);
      if (typed == null) {
        return null;
      }
      row[column] = typed;
    }
    return row;
  }

  private int[] indexesIn(Shape other) {
    if (shape.equals(other)) {
      return tupleIndexes;
    }
    Layout known = lastOther;
    if (known == null || !known.shape.equals(other)) {
      known = new Layout(other, columns);
      lastOther = known;
    }
    return known.indexes;
  }

  /** The tuple of a row. Its device is {@code row[0].toString()}. */
  public Tuple tuple(Value[] row) {
    Value[] fields = new Value[row.length - 1];
    for (int column = 1; column < row.length; column++) {
      fields[tupleIndexes[column]] = recorded(row[column]);
    }
    return new Tuple(shape, fields);
  }

  /** A row's value as a tuple holds it, where text that reads as a prefix is a prefix. */
  public static Value recorded(Value value) {
    return value instanceof Value.Text(String text) && text.indexOf('/') >= 0
        ? Value.of(text)
        : value;
  }

  /** Whether a column can hold a tuple's value. */
  public boolean fits(int column, Value value) {
    return typed(value, types[column]) != null;
  }

  /** JSON has one kind of string, so only the declaration tells text from a prefix. */
  private static @Nullable Value typed(Value value, Type type) {
    if (type.holds(value)) {
      return value;
    } else if (type == Type.TEXT && value instanceof Prefix) {
      return new Value.Text(value.toString());
    }
    return type == Type.PREFIX && value instanceof Value.Text(String text)
        ? Prefix.tryParse(text).orElse(null)
        : null;
  }

  public String text() {
    String values = value.isEmpty() ? "" : (key.isEmpty() ? "| " : " | ") + listed(value);
    return kind.name().toLowerCase(Locale.ROOT) + " " + name() + "(" + listed(key) + values + ").";
  }

  private static String listed(List<Field> fields) {
    return fields.stream().map(field -> field.name() + ": " + field.type()).collect(joining(", "));
  }

  private static List<String> names(List<Field> fields) {
    return fields.stream().map(Field::name).toList();
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Declaration that
        && kind == that.kind
        && shape.equals(that.shape)
        && columns.equals(that.columns);
  }

  @Override
  public int hashCode() {
    return shape.hashCode();
  }

  @Override
  public String toString() {
    return text();
  }
}
