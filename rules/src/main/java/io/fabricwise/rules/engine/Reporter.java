package io.fabricwise.rules.engine;

import io.fabricwise.model.Tuple;
import io.fabricwise.model.Value;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Puts a change and its causes into the form that the listener takes. */
final class Reporter<H> {
  private final Listener<H> listener;
  private @Nullable Table<H> lastTable;
  private Value[] lastHead = {};
  private @Nullable Tuple lastTuple;

  Reporter(Listener<H> listener) {
    this.listener = listener;
  }

  H derived(LiveRule<H> rule, Value[] head, @Nullable H trigger, Row<H>[] body) {
    // A set is too slow for the usual two or three rows, and a list for a count of thousands.
    Collection<H> causes =
        body.length <= 8 ? new ArrayList<>(body.length + 2) : new LinkedHashSet<>();
    if (trigger != null && !trigger.equals(rule.handle())) {
      causes.add(trigger);
    }
    for (Row<H> row : body) {
      if (!causes.contains(row.handle())) {
        causes.add(row.handle());
      }
    }
    causes.add(rule.handle());
    return listener.derived(
        rule.owner,
        rule.name(),
        head[0].toString(),
        tuple(rule.table, head),
        causes instanceof List<H> list ? list : List.copyOf(causes));
  }

  H underived(LiveRule<H> rule, Value[] head, H killer) {
    return listener.underived(
        rule.owner,
        rule.name(),
        head[0].toString(),
        tuple(rule.table, head),
        List.of(killer, rule.handle()));
  }

  /** A fan-out gives one device after another the same tuple, and they share it. */
  private Tuple tuple(Table<H> table, Value[] head) {
    if (lastTuple == null
        || table != lastTable
        || !Arrays.equals(head, 1, head.length, lastHead, 1, lastHead.length)) {
      lastTable = table;
      lastHead = head;
      lastTuple = table.declaration.tuple(head);
    }
    return lastTuple;
  }
}
