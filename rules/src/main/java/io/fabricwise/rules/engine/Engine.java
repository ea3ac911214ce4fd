package io.fabricwise.rules.engine;

import static io.fabricwise.model.Checks.check;
import static io.fabricwise.model.Checks.require;
import static io.fabricwise.rules.engine.Versioned.NEW;
import static io.fabricwise.rules.engine.Versioned.OLD;

import io.fabricwise.model.BadInputException;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.Value;
import io.fabricwise.rules.lang.Declaration;
import io.fabricwise.rules.lang.Program;
import io.fabricwise.rules.lang.Rule;
import io.fabricwise.rules.lang.RuleCheck;
import io.fabricwise.rules.lang.RuleException;
import io.fabricwise.rules.lang.Strata;
import io.fabricwise.rules.plan.CompiledRule;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Function;

/**
 * Keeps derived tuples in step with base tuples and rules. Inserts, deletes and deploys gather
 * until {@link #commit}, which tells the listener their net effect. A refused call changes nothing.
 * Confined to one thread.
 *
 * @param <H> the caller's handle for a change; different changes have unequal handles
 */
public final class Engine<H> {
  private record Stratum<H>(List<Table<H>> tables, boolean recursive) {}

  private final Reporter<H> reporter;
  private final Work work;
  private final Map<String, Declaration> declarations = new LinkedHashMap<>();
  private final Map<String, Table<H>> tables = new LinkedHashMap<>();
  private final List<Table<H>> byNumber = new ArrayList<>();

  /** Most commits change a few tables of a hundred, and so need not look at the others. */
  private final BitSet changed = new BitSet();

  private final List<LiveRule<H>> rules = new ArrayList<>();
  private List<Stratum<H>> strata = List.of();

  /** For each stratum, the number of its only table, or -1 if it is recursive. */
  private int[] plainTables = {};

  private boolean deployed;
  private boolean committing;

  public Engine(Listener<H> listener) {
    this(listener, Limits.DEFAULT);
  }

  Engine(Listener<H> listener, Limits limits) {
    reporter = new Reporter<>(listener);
    work = new Work(limits);
  }

  /**
   * Declares the program's relations, and makes its state rules the only ones of this owner. A rule
   * whose text the owner already runs is left alone, and keeps its handle.
   *
   * @param deploy what is cited for the loss of a rule that no rule of the same name replaces
   * @param ruleHandles asked for the handle of each new text, once the program has been accepted
   */
  public void deploy(String owner, Program program, H deploy, Function<Rule, H> ruleHandles) {
    checkIdle();
    List<Rule> wanted =
        program.rules().stream()
            .filter(rule -> !RuleCheck.isEventRule(rule, program.declarations()))
            .toList();
    List<Strata.Stratum> order = accept(owner, program, wanted);
    List<CompiledRule> compiled =
        wanted.stream().map(rule -> CompiledRule.of(rule, program.declarations())).toList();
    program.declarations().values().forEach(this::declare);

    Map<String, LiveRule<H>> owned = new HashMap<>();
    rules.stream()
        .filter(rule -> rule.owner.equals(owner))
        .forEach(rule -> owned.put(rule.source.text(), rule));
    Map<String, LiveRule<H>> running = new HashMap<>();
    for (CompiledRule each : compiled) {
      LiveRule<H> rule = owned.remove(each.rule().text());
      rule = rule != null ? rule : add(new LiveRule<>(owner, each, this::table, work));
      if (!rule.isIn(NEW)) {
        rule.setHandle(ruleHandles.apply(each.rule()));
        rule.states |= NEW;
        rule.affect();
      }
      running.put(rule.name(), rule);
    }
    for (LiveRule<H> rule : owned.values()) {
      if (rule.isIn(NEW)) {
        LiveRule<H> successor = running.get(rule.name());
        rule.setRemoval(successor != null ? successor.handle() : deploy);
        rule.states &= ~NEW;
        rule.affect();
      }
    }
    strata =
        order.stream()
            .map(
                each ->
                    new Stratum<>(
                        each.relations().stream().map(this::table).toList(), each.recursive()))
            .toList();
    plainTables =
        strata.stream()
            .mapToInt(each -> each.recursive() ? -1 : each.tables().getFirst().number)
            .toArray();
    deployed = true;
  }

  /** Checks the program together with everyone else's, and gives the order of the whole. */
  private List<Strata.Stratum> accept(String owner, Program program, List<Rule> wanted) {
    Map<String, Declaration> merged = new LinkedHashMap<>(declarations);
    for (Declaration declaration : program.declarations().values()) {
      Declaration earlier = merged.putIfAbsent(declaration.name(), declaration);
      require(
          earlier == null || earlier.equals(declaration),
          "%s declares %s, but the engine already has %s",
          owner,
          declaration,
          earlier);
    }
    List<Rule> all = new ArrayList<>();
    rules.stream()
        .filter(rule -> rule.isIn(NEW) && !rule.owner.equals(owner))
        .forEach(rule -> all.add(rule.source));
    for (Rule rule : wanted) {
      Table<H> head = tables.get(rule.head().relation());
      if (head != null && head.rules.isEmpty() && !head.isEmpty()) {
        throw new RuleException(
            rule.at(), rule.head().relation() + " holds base tuples, so no rule can derive it");
      }
      all.add(rule);
    }
    return Strata.of(merged, all);
  }

  private void declare(Declaration declaration) {
    if (declarations.putIfAbsent(declaration.name(), declaration) == null) {
      byNumber.add(new Table<>(declaration, byNumber.size(), changed));
      tables.put(declaration.name(), byNumber.getLast());
    }
  }

  private LiveRule<H> add(LiveRule<H> rule) {
    rules.add(rule);
    rule.table.rules.add(rule);
    rule.table.rules.sort(LiveRule.ORDER);
    rule.body.forEach(read -> read.readers.add(rule));
    return rule;
  }

  public boolean declares(String relation) {
    return tables.containsKey(relation);
  }

  /** Adds a base tuple, or replaces the one with its key. */
  public void insert(String device, Tuple tuple, H handle) {
    Table<H> table = table(tuple.relation());
    Value[] values = baseRow(table, device, tuple);
    Row<H> row = table.put(values);
    row.setHandle(handle);
    Row<H> old = table.find(values, OLD);
    if (old != null && old != row) {
      old.setRemoval(handle);
    }
  }

  /** Removes the base tuple with this tuple's key, if there is one. */
  public void delete(String device, Tuple tuple, H handle) {
    Table<H> table = table(tuple.relation());
    Value[] values = baseRow(table, device, tuple);
    Row<H> row = table.find(values, NEW);
    if (row != null) {
      table.remove(row);
      Row<H> old = table.find(values, OLD);
      if (old != null) {
        old.setRemoval(handle);
      }
    }
  }

  private Value[] baseRow(Table<H> table, String device, Tuple tuple) {
    checkIdle();
    require(
        table.rules.isEmpty() && table.declaration.kind() == Declaration.Kind.RELATION,
        "%s is derived, so it cannot hold base tuples",
        tuple.relation());
    Value[] values = table.declaration.row(device, tuple);
    if (values == null) {
      throw new BadInputException(tuple + " does not fit " + table.declaration);
    }
    return values;
  }

  /**
   * Reports what the gathered changes derive and underive: first stored relations, then new
   * outputs, in declared order, then lost outputs, in reverse order.
   *
   * @throws RuleException if a {@linkplain Limits limit} is reached. After that, or an exception
   *     from the listener, the engine is half updated and refuses all further use.
   */
  public void commit() {
    checkIdle();
    committing = true;
    work.reset();
    if (deployed) {
      emptyAbandonedRelations();
    }
    for (int i = 0; i < plainTables.length; i++) {
      if (plainTables[i] >= 0 && !changed.get(plainTables[i])) {
        continue;
      }
      Stratum<H> stratum = strata.get(i);
      Table<H> first = stratum.tables().getFirst();
      if (stratum.recursive()) {
        if (stratum.tables().stream().anyMatch(table -> table.affected)) {
          RecursiveUpdate.run(stratum.tables(), reporter);
        }
      } else if (first.affected && first.declaration.kind() == Declaration.Kind.RELATION) {
        PlainUpdate.run(first, reporter);
      }
    }
    List<OutputUpdate<H>> outputs = new ArrayList<>();
    for (int i = changed.nextSetBit(0); i >= 0; i = changed.nextSetBit(i + 1)) {
      Table<H> table = byNumber.get(i);
      if (table.affected && table.declaration.kind() == Declaration.Kind.OUTPUT) {
        outputs.add(new OutputUpdate<>(table, reporter));
      }
    }
    outputs.forEach(OutputUpdate::reportGains);
    outputs.reversed().forEach(OutputUpdate::reportLosses);
    for (int i = changed.nextSetBit(0); i >= 0; i = changed.nextSetBit(i + 1)) {
      byNumber.get(i).settle();
    }
    changed.clear();
    if (deployed) {
      settleRules();
    }
    committing = false;
  }

  /** A relation that has lost all its rules is in no stratum. */
  private void emptyAbandonedRelations() {
    for (Table<H> table : tables.values()) {
      if (table.rules.stream().noneMatch(rule -> rule.isIn(NEW))) {
        PlainUpdate.run(table, reporter);
      }
    }
  }

  private void settleRules() {
    for (LiveRule<H> rule : rules) {
      rule.states = rule.isIn(NEW) ? Versioned.BOTH : 0;
      if (rule.states == 0) {

        rule.retire();
      }
    }
    rules.removeIf(rule -> rule.states == 0);
    deployed = false;
  }

  /** Visits the device and tuple of everything in a stored relation as of the last commit. */
  public void forEach(String relation, BiConsumer<String, Tuple> action) {
    checkIdle();
    Table<H> table = table(relation);
    table.forEach(
        row -> {
          if (row.isIn(OLD)) {
            action.accept(row.values[0].toString(), table.declaration.tuple(row.values));
          }
        });
  }

  private Table<H> table(String relation) {
    Table<H> table = tables.get(relation);
    if (table == null) {
      throw new BadInputException("relation " + relation + " is not declared");
    }
    return table;
  }

  private void checkIdle() {
    check(!committing, "the engine is in the middle of a commit, or one has failed");
  }
}
