package io.fabricwise.rules.lang;

import com.google.common.graph.GraphBuilder;
import com.google.common.graph.MutableGraph;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Puts derived relations in an order in which each can be computed from those before it. */
public final class Strata {
  private Strata() {}

  /** One relation, or several that are defined in terms of each other, in declared order. */
  public record Stratum(List<String> relations, boolean recursive) {}

  /**
   * The strata of the state rules, lowest first. Event rules take no part.
   *
   * @throws RuleException if the rules together have no single meaning
   */
  public static List<Stratum> of(Map<String, Declaration> declarations, List<Rule> rules) {
    List<Rule> stateRules =
        rules.stream().filter(rule -> !RuleCheck.isEventRule(rule, declarations)).toList();
    MutableGraph<String> reads = GraphBuilder.directed().allowsSelfLoops(true).build();
    Map<String, Rule> firstRules = new HashMap<>();
    for (Rule rule : stateRules) {
      String head = rule.head().relation();
      Rule first = firstRules.putIfAbsent(head, rule);
      if (first != null && first.keep() != rule.keep()) {
        throw new RuleException(
            rule.at(),
            "all the rules for %s must be keep, or none; see %s".formatted(head, first.at()));
      }
      reads.addNode(head);
      rule.reads().forEach(read -> reads.putEdge(head, read.atom().relation()));
    }
    Needs needs = new Needs(reads);
    stateRules.forEach(rule -> checkRecursion(rule, declarations, needs));

    // Relations that need each other need the same set, and one that needs another needs more.
    Map<BitSet, List<String>> groups = new LinkedHashMap<>();
    for (String relation : declarations.keySet()) {
      if (firstRules.containsKey(relation)) {
        groups.computeIfAbsent(needs.of(relation), _ -> new ArrayList<>()).add(relation);
      }
    }
    return groups.entrySet().stream()
        .sorted(Comparator.comparingInt(group -> group.getKey().cardinality()))
        .map(Map.Entry::getValue)
        .map(
            group ->
                new Stratum(
                    List.copyOf(group),
                    group.size() > 1
                        || reads.hasEdgeConnecting(group.getFirst(), group.getFirst())))
        .toList();
  }

  private static void checkRecursion(
      Rule rule, Map<String, Declaration> declarations, Needs needs) {
    String head = rule.head().relation();
    for (Literal.Reads read : rule.reads()) {
      Atom atom = read.atom();
      if (!needs.includes(atom.relation(), head)) {
        continue;
      }
      String cycle = head + " depends on itself through ";
      if (read instanceof Literal.Absent) {
        throw new RuleException(atom.at(), cycle + "not " + atom.relation());
      } else if (rule.aggregates()) {
        throw new RuleException(atom.at(), cycle + "an aggregate over " + atom.relation());
      } else if (rule.keep()) {
        throw new RuleException(atom.at(), cycle + atom.relation() + ", so it cannot be keep");
      } else if (!Declaration.of(rule.head(), declarations).value().isEmpty()) {
        throw new RuleException(
            atom.at(), cycle + atom.relation() + ", so all its fields must be in its key");
      }
    }
  }
}
