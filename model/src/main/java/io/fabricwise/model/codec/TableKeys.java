package io.fabricwise.model.codec;

import static io.fabricwise.model.Checks.require;
import static java.util.stream.Collectors.toUnmodifiableMap;

import io.fabricwise.model.Shape;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The keys of a switch's standard tables, which devices check without the rules that declare them.
 * One field alone does not make a tuple an entry, so tables of one field are left out.
 */
public final class TableKeys {
  public static final Map<String, Shape> TABLES =
      Stream.of(
              table("acl", "name priority src dst port", "action"),
              table("rewrite", "name dst", "to"),
              table("route", "table dst name", "action", "via"),
              table("rejected", "table dst name", "action", "via"),
              table("member", "group next"),
              table("flow", "table priority from src dst port name", "action", "via", "to"),
              table("outlet", "name prefix"))
          .collect(toUnmodifiableMap(Shape::relation, shape -> shape));

  private TableKeys() {}

  private static Shape table(String relation, String key, String... values) {
    return Shape.of(relation, List.of(key.split(" ", -1)), List.of(values));
  }

  /**
   * Refuses a table entry that has all its fields, but one of its key's in its value. Tables are
   * searched by key, so it would never be seen.
   */
  static void check(Shape shape) {
    Shape table = TABLES.get(shape.relation());
    if (table == null || shape.keyNames().equals(table.keyNames())) {
      return;
    }
    boolean whole =
        IntStream.range(0, table.size()).allMatch(field -> shape.indexOf(table.name(field)) >= 0);
    require(
        !whole || shape.keyNames().containsAll(table.keyNames()),
        "the key of a switch's %s entry must have the fields %s",
        shape.relation(),
        table.keyNames());
  }
}
