package io.fabricwise.rules.engine;

import io.fabricwise.model.Value;
import io.fabricwise.rules.lang.Literal;
import io.fabricwise.rules.lang.Rule;
import io.fabricwise.rules.plan.CompiledRule;
import io.fabricwise.rules.plan.Pattern;
import io.fabricwise.rules.plan.Step;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A deployed rule, and the questions that can be asked about its firings. */
final class LiveRule<H> extends Versioned<H> {
  /** Two texts of one rule are equal here, and are never in the same state. */
  static final Comparator<LiveRule<?>> ORDER =
      Comparator.<LiveRule<?>, String>comparing(rule -> rule.owner).thenComparing(LiveRule::name);

  /** Takes a firing that is in one state only, and the change that made it so. */
  interface Changes<H> {
    void accept(Firing<H> firing, H trigger);
  }

  final String owner;
  final Rule source;
  final CompiledRule compiled;
  final Pattern head;
  final boolean aggregates;
  final Table<H> table;
  final List<Table<H>> body;
  final int positives;
  final Work work;

  /** The targets of {@code X in list}. With the body's rows, they identify a firing. */
  final int[] elementSlots;

  /** Whether the rule, or anything that it reads, has changed since the last commit. */
  boolean affected;

  private final int[] positiveIndexes;
  private final Join<H> whole;
  private final Join<H> byKey;
  private final Join<H> guard;
  private final List<Join<H>> byAtom = new ArrayList<>();
  private final List<Probe<H>> blockers = new ArrayList<>();
  private final List<Runnable> cleanups = new ArrayList<>();

  LiveRule(String owner, CompiledRule compiled, Function<String, Table<H>> tables, Work work) {
    this.owner = owner;
    this.compiled = compiled;
    this.work = work;
    source = compiled.rule();
    head = compiled.head();
    aggregates = source.aggregates();
    table = tables.apply(source.head().relation());
    List<Literal.Reads> reads = source.reads();
    body = reads.stream().map(read -> tables.apply(read.atom().relation())).toList();
    positiveIndexes = new int[reads.size()];
    int count = 0;
    for (int atom = 0; atom < reads.size(); atom++) {
      positiveIndexes[atom] = reads.get(atom) instanceof Literal.Match ? count++ : -1;
    }
    positives = count;
    elementSlots =
        source.body().stream()
            .filter(Literal.Each.class::isInstance)
            .mapToInt(each -> compiled.slot(((Literal.Each) each).target().name()))
            .toArray();
    whole = new Join<>(this, head.only(_ -> false), Join.NO_ATOM);
    byKey = new Join<>(this, head.key(), Join.NO_ATOM);
    guard = Join.guard(this);
    for (Pattern atom : compiled.atoms()) {
      byAtom.add(new Join<>(this, atom, byAtom.size()));
    }
    for (Step step : compiled.planAnywhere(new BitSet(), Join.NO_ATOM)) {
      if (step instanceof Step.Absent absent) {
        blockers.add(new Probe<>(this, absent));
      }
    }
  }

  String name() {
    return source.name();
  }

  boolean isPositive(int atom) {
    return positiveIndexes[atom] >= 0;
  }

  int positiveIndex(int atom) {
    return positiveIndexes[atom];
  }

  /** Whether a key has one firing at most in a state. */
  boolean firesOnceForAKey() {
    return byKey.isUnique();
  }

  /** The firings in one state for the key of a head row. False if the sink stopped them. */
  boolean firings(Value[] key, int state, Join.Sink<H> sink) {
    return !mayFire(state, body.size()) || byKey.run(key, state, sink);
  }

  /** The first in {@link Firing#compareTo} order, which is good until this rule is next asked. */
  @Nullable Firing<H> firstFiring(Value[] key, int state) {
    if (firesOnceForAKey()) {
      return firings(key, state, _ -> false) ? null : byKey.last();
    }
    List<Firing<H>> best = new ArrayList<>();
    firings(
        key,
        state,
        firing ->
            (!best.isEmpty() && best.getLast().compareTo(firing) < 0) || best.add(firing.copy()));
    return best.isEmpty() ? null : best.getLast();
  }

  /** False if the rule surely derives the key of a head row on no device at all. */
  boolean mightFireSomewhere(Value[] key, int state) {
    return mayFire(state, body.size()) && !guard.run(key, state, _ -> false);
  }

  /** The firings in one state that use a row of the table. One may come more than once. */
  void firingsUsing(Table<H> used, Row<H> row, int state, Join.Sink<H> sink) {
    for (int atom = 0; atom < body.size(); atom++) {
      if (body.get(atom) == used && isPositive(atom)) {
        byAtom.get(atom).runFrom(row, state, state, sink);
      }
    }
  }

  /**
   * The firings that are in this state and not in the other, each exactly once: a firing belongs to
   * the first of its atoms that fails in the other state.
   */
  void changes(int state, Changes<H> changes) {
    if (!affected || !mayFire(state, body.size())) {
      return;
    } else if (states == state) {
      H deploy = state == NEW ? handle() : removal();
      whole.run(new Value[0], state, firing -> accept(changes, firing, deploy));
      return;
    }
    for (int atom = 0; atom < body.size() && mayFire(OLD, atom); atom++) {
      int only = isPositive(atom) ? state : BOTH ^ state;
      for (Row<H> row : body.get(atom).touched()) {
        if (row.states == only) {
          H trigger = only == NEW ? row.handle() : row.removal();
          byAtom.get(atom).runFrom(row, state, BOTH, firing -> accept(changes, firing, trigger));
        }
      }
    }
  }

  private static <H> boolean accept(Changes<H> changes, Firing<H> firing, H trigger) {
    changes.accept(firing, trigger);
    return true;
  }

  /** False if the first atoms surely fail, which spares a first load all its looks at the past. */
  private boolean mayFire(int state, int atoms) {
    for (int atom = 0; atom < atoms; atom++) {
      Table<H> read = body.get(atom);
      if (isPositive(atom) && (state == OLD ? read.wasEmpty() : read.isEmpty())) {
        return false;
      }
    }
    return isIn(state);
  }

  /** The change that made a firing of the new state possible, or null if it held before. */
  @Nullable H trigger(Firing<H> firing) {
    for (Row<H> row : firing.rows()) {
      if (!row.isIn(OLD)) {
        return row.handle();
      }
    }
    if (!isIn(OLD)) {
      return handle();
    }
    for (Probe<H> probe : blockers) {
      Row<H> blocker = probe.first(firing.frame(), OLD);
      if (blocker != null) {
        return blocker.removal();
      }
    }
    return null;
  }

  void affect() {
    affected = true;
    table.affect();
  }

  void onRetirement(Runnable cleanup) {
    cleanups.add(cleanup);
  }

  void retire() {
    table.rules.remove(this);
    body.forEach(read -> read.readers.remove(this));
    cleanups.forEach(Runnable::run);
    cleanups.clear();
  }
}
