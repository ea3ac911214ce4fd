package io.fabricwise.adapters.frr;

import io.fabricwise.model.Tuple;
import io.fabricwise.model.Value;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;

/**
 * Tells the unmodelled lines of one router that can move no packet: those that only describe or
 * log, and those of a list or route-map that no other statement names.
 */
final class IdleLines {
  private static final Pattern REMARK =
      Pattern.compile("(no )?((neighbor \\S+ )?description|log|debug|hostname|banner) ");
  private static final Pattern DEFINES =
      Pattern.compile(
          "^(?:(?:ip|ipv6|bgp) )?(?:as-path access-list|(\\S+)-list|route-map)"
              + " (?:standard |expanded )?(\\S+)");

  private final List<Tuple> statements;
  private final Map<String, Boolean> named = new HashMap<>();

  /**
   * @param statements all that the router had before an edit or after it
   */
  IdleLines(List<Tuple> statements) {
    this.statements = statements;
  }

  boolean contains(Tuple statement) {
    return (statement.relation().equals("line")
            && REMARK.matcher(statement.text("text")).lookingAt())
        || defined(statement)
            .filter(name -> !named.computeIfAbsent(name, this::isNamed))
            .isPresent();
  }

  /** Any mention counts, even inside another word. */
  private boolean isNamed(String name) {
    return statements.stream()
        .anyMatch(
            each -> each.toString().contains(name) && !defined(each).equals(Optional.of(name)));
  }

  /** A list whose name is masked goes by its kind, such as "community", which its users say too. */
  private static Optional<String> defined(Tuple statement) {
    if (statement.relation().matches("route_map(_match)?")) {
      return Optional.of(statement.text("name"));
    } else if (!statement.relation().equals("line")) {
      return Optional.empty();
    }
    List<? extends Value> headings = ((Value.Items) statement.get("within")).items();
    return DEFINES
        .matcher(headings.isEmpty() ? statement.text("text") : headings.getFirst().toString())
        .results()
        .findFirst()
        .flatMap(
            it ->
                it.group(2).startsWith("<")
                    ? Optional.ofNullable(it.group(1)).filter(kind -> kind.endsWith("community"))
                    : Optional.of(it.group(2)));
  }
}
