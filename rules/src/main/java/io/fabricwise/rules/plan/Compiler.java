package io.fabricwise.rules.plan;

import io.fabricwise.model.Glob;
import io.fabricwise.model.Value;
import io.fabricwise.rules.lang.Atom;
import io.fabricwise.rules.lang.Builtin;
import io.fabricwise.rules.lang.Declaration;
import io.fabricwise.rules.lang.Expr;
import io.fabricwise.rules.lang.Literal;
import io.fabricwise.rules.lang.Rule;
import io.fabricwise.rules.lang.RuleCheck;
import io.fabricwise.rules.lang.Type;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Turns one rule into premises over slots. A computed argument becomes a slot of its own and an
 * equation, so that an atom can be matched before or after its inputs are known.
 */
final class Compiler {
  private final Rule rule;
  private final Map<String, Declaration> declarations;
  private final Map<String, Integer> variables = new HashMap<>();
  private final Map<Value, Integer> constants = new HashMap<>();
  private final Map<Integer, Type> certainTypes = new HashMap<>();
  private final List<Premise> premises = new ArrayList<>();
  private final Set<String> bound = new HashSet<>();
  private int slots;
  private int atoms;

  Compiler(Rule rule, Map<String, Declaration> declarations) {
    this.rule = rule;
    this.declarations = declarations;
  }

  CompiledRule compile() {
    boolean eventRule = RuleCheck.isEventRule(rule, declarations);
    if (!eventRule) {
      rule.body().forEach(literal -> bound.addAll(RuleCheck.outputs(literal)));
    }
    for (Literal literal : rule.body()) {
      premises.add(premise(literal));
      bound.addAll(RuleCheck.outputs(literal));
    }
    Pattern head = head();
    Value[] initial = new Value[slots];
    constants.forEach((value, slot) -> initial[slot] = value);
    return new CompiledRule(rule, eventRule, variables, initial, head, premises);
  }

  private Premise premise(Literal literal) {
    return switch (literal) {
      case Literal.Reads read -> read(read);
      case Literal.Assign assign -> equal(literal, slot(assign.target().name()), assign.value());
      case Literal.Each each ->
          new Premise.Member(
              literal,
              slot(each.target().name()),
              code(each.list()),
              slots(each.list().variables()));
      // As an equation, the planner can use it to look rows up.
      case Literal.Test(Expr.Call call)
          when call.function() == Builtin.EQUAL
              && call.arguments().getFirst() instanceof Expr.Variable variable ->
          equal(literal, slot(variable.name()), call.arguments().get(1));
      // A pattern without wildcards is one name, which can be looked up and need not be scanned
      // for.
      case Literal.Test(Expr.Call call)
          when call.function() == Builtin.GLOB
              && call.arguments().getFirst() instanceof Expr.Constant(Value.Text name, _)
              && Glob.isLiteral(name.text())
              && call.arguments().get(1) instanceof Expr.Variable variable ->
          equal(literal, slot(variable.name()), call.arguments().getFirst());
      case Literal.Test test ->
          new Premise.Condition(
              literal, code(test.condition()), slots(test.condition().variables()));
    };
  }

  private Premise read(Literal.Reads read) {
    Pattern pattern = pattern(read.atom(), read);
    BitSet inputs = new BitSet();
    if (read instanceof Literal.Absent) {
      Set<String> locals = new HashSet<>();
      read.atom().terms().forEach(term -> locals.addAll(term.variables()));
      locals.removeAll(bound);
      inputs.or(pattern.slots());
      read.where().forEach(condition -> inputs.or(slots(condition.variables())));
      inputs.andNot(slots(locals));
    } else {
      for (int column = 0; column < pattern.columns(); column++) {
        certainTypes.put(pattern.slot(column), pattern.declaration().column(column).type());
      }
    }
    List<Code> ranks =
        read instanceof Literal.Best best
            ? best.by().stream().map(rank -> code(rank.value())).toList()
            : List.of();
    List<Code> where = read.where().stream().map(this::code).toList();
    return new Premise.Read(read, atoms++, pattern, where, ranks, inputs);
  }

  /** A value whose type is known only when the rule runs must still fit its field. */
  private Pattern head() {
    Literal source = new Literal.Match(rule.head());
    Pattern head = pattern(rule.head(), source);
    for (int column = 0; column < head.columns(); column++) {
      int slot = head.slot(column);
      Type type = head.declaration().column(column).type();
      boolean fits =
          switch (rule.head().terms().get(column)) {
            case Expr.Constant _ -> true;
            case Expr.Aggregate aggregate when !Aggregates.choosesOne(aggregate.fold()) -> true;
            default -> type == Type.ANY || type == certainTypes.get(slot);
          };
      if (!fits) {
        BitSet inputs = new BitSet();
        inputs.set(slot);
        premises.add(
            new Premise.Condition(source, frame -> Value.of(type.holds(frame[slot])), inputs));
      }
    }
    return head;
  }

  private Pattern pattern(Atom atom, Literal source) {
    int[] columns = new int[atom.terms().size()];
    for (int column = 0; column < columns.length; column++) {
      columns[column] =
          switch (atom.terms().get(column)) {
            case Expr.Wildcard _ -> Pattern.ANY;
            case Expr.Variable variable -> slot(variable.name());
            case Expr.Aggregate aggregate -> slot(aggregate.over().name());
            case Expr.Constant constant ->
                constants.computeIfAbsent(constant.value(), _ -> slots++);
            case Expr.Call call -> {
              int slot = slots++;
              premises.add(equal(source, slot, call));
              yield slot;
            }
          };
    }
    return new Pattern(Declaration.of(atom, declarations), columns);
  }

  private Premise equal(Literal literal, int slot, Expr value) {
    int source = value instanceof Expr.Variable variable ? slot(variable.name()) : Pattern.ANY;
    return new Premise.Equal(literal, slot, code(value), source, slots(value.variables()));
  }

  private Code code(Expr expr) {
    return Code.of(expr, this::slot);
  }

  private int slot(String variable) {
    return variables.computeIfAbsent(variable, _ -> slots++);
  }

  private BitSet slots(Collection<String> names) {
    BitSet set = new BitSet();
    names.forEach(name -> set.set(slot(name)));
    return set;
  }
}
