package io.fabricwise.diagnosis.control;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Sets;
import java.util.Collections;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * One text giving way to another, under the same rule's name or a new one.
 *
 * @param from the edit that took the old text away
 * @param to the edit that brought the new one. It may have come first
 * @param before null if the rule is new
 * @param after null if nothing takes its place
 */
record Rewrite(RuleEdit from, RuleEdit to, @Nullable RuleForm before, @Nullable RuleForm after) {
  Rewrite(RuleEdit from, RuleEdit to) {
    this(from, to, from.before(), to.after());
  }

  String relation() {
    return requireNonNull(after == null ? before : after).relation();
  }

  boolean gives(String relation) {
    return relation().equals(relation) || (before != null && before.relation().equals(relation));
  }

  boolean replaces() {
    return before != null && after != null;
  }

  Set<String> premises() {
    return Sets.union(
        before == null ? Set.of() : before.premises(), after == null ? Set.of() : after.premises());
  }

  Set<String> startsReading() {
    return after == null ? Set.of() : after.premisesBeyond(before);
  }

  Set<String> stopsReading() {
    return before == null ? Set.of() : before.premisesBeyond(after);
  }

  boolean changesWhatItsTuplesMean() {
    return before != null && after != null && !before.writesLike(after);
  }

  /** Whether it drops a condition that the other has taken on by then. */
  boolean handsAConditionTo(Rewrite other) {
    return other.to.release() <= from.release()
        && !Collections.disjoint(onlyIn(before, after), onlyIn(other.after, other.before));
  }

  /** Without their variables, which each rule names in its own way. */
  private static Set<String> onlyIn(@Nullable RuleForm one, @Nullable RuleForm other) {
    return one == null || other == null
        ? Set.of()
        : Sets.difference(one.body(), other.body()).stream()
            .map(literal -> RuleForm.withVariables(literal, _ -> "_"))
            .collect(Collectors.toSet());
  }
}
