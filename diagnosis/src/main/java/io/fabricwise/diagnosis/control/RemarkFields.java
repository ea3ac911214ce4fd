package io.fabricwise.diagnosis.control;

import io.fabricwise.model.Tuple;
import io.fabricwise.rules.lang.Atom;
import io.fabricwise.rules.lang.Declaration;
import io.fabricwise.rules.lang.Expr;
import io.fabricwise.rules.lang.Literal;
import io.fabricwise.rules.lang.Type;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/**
 * The value fields that the rules only copy, until they end in an entry's remarks. An edit of a
 * line's tag or ticket moves no packet, and this shows that from the rules' text, with no replay.
 * Safe to share.
 */
final class RemarkFields {
  private record Field(String relation, String name) {}

  private final Rulebook rulebook;
  private final List<DeclaredRule> rules;
  private final Map<Field, Boolean> known = new ConcurrentHashMap<>();

  /**
   * @param rules every text that a replay may run
   */
  RemarkFields(Rulebook rulebook, List<DeclaredRule> rules) {
    this.rulebook = rulebook;
    this.rules = rules;
  }

  /** Whether two versions of a key differ in nothing else. */
  boolean areAllThatDiffers(Tuple one, Tuple other) {
    String relation = one.relation();
    if (!one.shape().equals(other.shape())
        || rulebook.downstream(relation).isEmpty()
        // What is kept is undone by its citations, whatever it was made from.
        || !Collections.disjoint(rulebook.downstream(relation), rulebook.kept())) {
      return false;
    }
    for (int i = 0; i < one.shape().size(); i++) {
      // To a rule, a tuple with a value of another type is not there.
      if (!one.get(i).equals(other.get(i))
          && (i < one.shape().keySize()
              || !one.get(i).getClass().equals(other.get(i).getClass())
              || !includes(new Field(relation, one.shape().name(i))))) {
        return false;
      }
    }
    return true;
  }

  private boolean includes(Field field) {
    Boolean found = known.get(field);
    if (found == null) {
      found =
          !SwitchRelations.decides(field.relation(), field.name())
              && !rulebook.isRecursive(field.relation())
              && rules.stream().allMatch(rule -> onlyCopies(rule, field));
      known.put(field, found);
    }
    return found;
  }

  private boolean onlyCopies(DeclaredRule rule, Field field) {
    List<Literal.Reads> reads = rule.compiled().rule().reads();
    for (int i = 0; i < reads.size(); i++) {
      Declaration read = rule.compiled().atoms().get(i).declaration();
      int column = read.name().equals(field.relation()) ? read.columnOf(field.name()) : -1;
      if (column >= 0
          && !(read.column(column).type() != Type.PREFIX
              && onlyCopies(rule, reads.get(i), reads.get(i).atom().terms().get(column)))) {
        return false;
      }
    }
    return true;
  }

  private boolean onlyCopies(DeclaredRule rule, Literal.Reads literal, Expr term) {
    if (!(literal instanceof Literal.Match || literal instanceof Literal.Absent)) {
      return false;
    }
    return term instanceof Expr.Wildcard
        || (term instanceof Expr.Variable(String name, _)
            && !rule.aggregates()
            && body(rule).filter(expr -> expr.variables().contains(name)).count() == 1
            && endsInRemarks(rule, name));
  }

  /**
   * Of two firings for one key the lesser row wins. So every column from the variable's on must be
   * a remark, or the variable could choose between two ways.
   */
  private boolean endsInRemarks(DeclaredRule rule, String variable) {
    Atom head = rule.compiled().rule().head();
    boolean met = false;
    for (int column = 0; column < head.terms().size(); column++) {
      Expr term = head.terms().get(column);
      boolean uses = term.variables().contains(variable);
      met |= uses;
      if (met
          && (column < rule.head().keyColumns()
              || (uses && !(term instanceof Expr.Variable))
              || !includes(new Field(head.relation(), rule.head().column(column).name())))) {
        return false;
      }
    }
    return true;
  }

  private static Stream<Expr> body(DeclaredRule rule) {
    List<Expr> all = new ArrayList<>();
    for (Literal literal : rule.compiled().rule().body()) {
      switch (literal) {
        case Literal.Reads read -> {
          all.addAll(read.atom().terms());
          all.addAll(read.where());
          if (read instanceof Literal.Best best) {
            best.by().forEach(rank -> all.add(rank.value()));
          }
        }
        case Literal.Assign assign -> Collections.addAll(all, assign.target(), assign.value());
        case Literal.Each each -> Collections.addAll(all, each.target(), each.list());
        case Literal.Test test -> all.add(test.condition());
      }
    }
    return all.stream();
  }
}
