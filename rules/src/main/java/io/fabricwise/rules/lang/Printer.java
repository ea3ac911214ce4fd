package io.fabricwise.rules.lang;

import static java.util.stream.Collectors.joining;

import io.fabricwise.model.Value;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Pattern;

/** Writes rules as text that parses back to the same rules. */
public final class Printer {
  private static final Pattern WORD = Pattern.compile("[A-Za-z][A-Za-z0-9_]*");
  private static final Set<String> RESERVED = Set.of("not", "in", "true", "false");

  private Printer() {}

  static String rule(Rule rule) {
    boolean bare = WORD.matcher(rule.name()).matches() && !RESERVED.contains(rule.name());
    return (rule.keep() ? "keep " : "")
        + (bare ? rule.name() : quoted(rule.name()))
        + ": "
        + atom(rule.head())
        + " :- "
        + listed(rule.body(), Printer::literal)
        + ".";
  }

  public static String literal(Literal literal) {
    return switch (literal) {
      case Literal.Match match -> atom(match.atom());
      case Literal.Absent absent -> "not " + filtered(absent);
      case Literal.Pick pick -> "pick " + filtered(pick);
      case Literal.Best best ->
          "best "
              + filtered(best)
              + " by ("
              + listed(best.by(), rank -> (rank.max() ? "max " : "min ") + expr(rank.value()))
              + ")";
      case Literal.Assign assign -> assign.target().name() + " = " + expr(assign.value());
      case Literal.Each each ->
          each.target().name() + " in " + operand(each.list(), Builtin.IN.precedence() + 1);
      // Without its brackets, a test for membership would read as the literal that binds.
      case Literal.Test(Expr.Call call)
          when call.function() == Builtin.IN
              && call.arguments().getFirst() instanceof Expr.Variable ->
          "(" + expr(call) + ")";
      case Literal.Test test -> expr(test.condition());
    };
  }

  private static String atom(Atom atom) {
    return atom.relation() + "(@" + listed(atom.terms(), Printer::expr) + ")";
  }

  public static String expr(Expr expr) {
    return switch (expr) {
      case Expr.Constant(Value.Text(String text), Position _) -> quoted(text);
      case Expr.Constant constant -> constant.value().toString();
      case Expr.Variable variable -> variable.name();
      case Expr.Wildcard _ -> "_";
      case Expr.Aggregate aggregate ->
          aggregate.fold().name().toLowerCase(Locale.ROOT) + "<" + aggregate.over().name() + ">";
      case Expr.Call call -> call(call.function(), call.arguments());
    };
  }

  private static String call(Builtin function, List<Expr> arguments) {
    int precedence = function.precedence();
    if (function == Builtin.LIST) {
      return "[" + listed(arguments, Printer::expr) + "]";
    } else if (precedence == Builtin.NAMED) {
      return function.symbol() + "(" + listed(arguments, Printer::expr) + ")";
    } else if (arguments.size() == 1) {
      return function.symbol() + operand(arguments.getFirst(), precedence);
    }
    return operand(arguments.get(0), precedence)
        + " "
        + function.symbol()
        + " "
        + operand(arguments.get(1), precedence + 1);
  }

  private static String operand(Expr expr, int leastPrecedence) {
    return expr instanceof Expr.Call call && call.function().precedence() < leastPrecedence
        ? "(" + expr(expr) + ")"
        : expr(expr);
  }

  private static String filtered(Literal.Reads reads) {
    return atom(reads.atom())
        + (reads.where().isEmpty() ? "" : " where (" + listed(reads.where(), Printer::expr) + ")");
  }

  private static <T> String listed(List<T> items, Function<T, String> print) {
    return items.stream().map(print).collect(joining(", "));
  }

  /** The string literal for {@code text}: the safe way to put any text into a rule. */
  public static String quoted(String text) {
    StringBuilder out = new StringBuilder("\"");
    for (int i = 0; i < text.length(); i++) {
      char c = text.charAt(i);
      if (c == '"' || c == '\\') {
        out.append('\\').append(c);
      } else if (Character.isISOControl(c)) {
        out.append(String.format("\\u%04x", (int) c));
      } else {
        out.append(c);
      }
    }
    return out.append('"').toString();
  }
}
