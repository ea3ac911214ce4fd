package io.fabricwise.diagnosis.control;

import com.google.common.collect.Maps;
import io.fabricwise.model.Relations;
import io.fabricwise.rules.lang.Declaration;
import io.fabricwise.rules.lang.Expr;
import io.fabricwise.rules.lang.Literal;
import io.fabricwise.rules.lang.Printer;
import io.fabricwise.rules.lang.Rule;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * What a rule says, whatever it, its variables and its entries are called, and at any priority.
 *
 * @param fields the head's terms
 * @param constants those that are the same in all its tuples, a next hop or group aside
 * @param premises the relations that it reads, or that a switch joins its entries with
 */
record RuleForm(
    Declaration head,
    Map<String, String> fields,
    Map<String, String> constants,
    Set<String> body,
    Set<String> assignments,
    Set<String> premises) {
  private static final Pattern STRING_OR_VARIABLE =
      Pattern.compile("\"(?:[^\"\\\\]++|\\\\.)*+\"|\\b([A-Z]\\w*)");

  static @Nullable RuleForm of(@Nullable DeclaredRule declared) {
    if (declared == null) {
      return null;
    }
    Rule rule = declared.compiled().rule();
    Declaration head = declared.head();
    Map<String, String> variables = new HashMap<>();
    UnaryOperator<String> numbered =
        name -> variables.computeIfAbsent(name, _ -> "V" + variables.size());
    Set<String> body = new HashSet<>();
    Set<String> assignments = new HashSet<>();
    Set<String> premises = new HashSet<>();
    for (Literal literal : rule.body()) {
      String text = withVariables(Printer.literal(literal), numbered);
      body.add(text);
      if (literal instanceof Literal.Assign) {
        assignments.add(withVariables(text, _ -> "_"));
      } else if (literal instanceof Literal.Reads read) {
        premises.add(read.atom().relation());
      }
    }
    Map<String, String> fields = new HashMap<>();
    Map<String, String> constants = new HashMap<>();
    for (int column = 0; column < head.columns(); column++) {
      String field = head.column(column).name();
      Expr term = rule.head().terms().get(column);
      if (!SwitchRelations.isWritten(head.name()) || !Renumberings.LABELS.contains(field)) {
        fields.put(field, withVariables(Printer.expr(term), numbered));
        if (term instanceof Expr.Constant given && !field.equals("via")) {
          constants.put(field, given.value().toString());
        }
      }
    }
    if (Set.of(Relations.ROUTE, Relations.FLOW).contains(head.name())
        && constants.getOrDefault("action", "group").equals("group")) {
      premises.add(Relations.MEMBER);
    }
    return new RuleForm(head, fields, constants, body, assignments, premises);
  }

  static String withVariables(String text, UnaryOperator<String> renamed) {
    return STRING_OR_VARIABLE
        .matcher(text)
        .replaceAll(found -> found.group(1) == null ? "$0" : renamed.apply(found.group(1)));
  }

  String relation() {
    return head.name();
  }

  boolean mayDoTheWorkOf(RuleForm other) {
    return relation().equals(other.relation())
        && Maps.difference(constants, other.constants).entriesDiffering().isEmpty();
  }

  /** Whether it does the same on the same conditions, though perhaps in another place. */
  boolean actsLike(RuleForm other) {
    return relation().equals(other.relation())
        && body.equals(other.body)
        && Objects.equals(fields.get("action"), other.fields.get("action"));
  }

  /** Whether its tuples mean what the other's do, whichever of them each gives. */
  boolean writesLike(RuleForm other) {
    return head.equals(other.head)
        && fields.equals(other.fields)
        && assignments.equals(other.assignments);
  }

  /** Its premises that the other lacks. Groups under other names are other premises. */
  Set<String> premisesBeyond(@Nullable RuleForm other) {
    Set<String> beyond = new HashSet<>(premises);
    if (other != null) {
      boolean sameGroups =
          Objects.equals(fields.get("via"), other.fields.get("via"))
              && assignments.equals(other.assignments);
      beyond.removeIf(
          each -> other.premises.contains(each) && (sameGroups || !each.equals(Relations.MEMBER)));
    }
    return beyond;
  }
}
