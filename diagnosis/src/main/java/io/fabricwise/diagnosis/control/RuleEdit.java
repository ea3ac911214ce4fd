package io.fabricwise.diagnosis.control;

import java.util.Comparator;
import org.jspecify.annotations.Nullable;

/**
 * What one deploy did to one rule.
 *
 * @param release its deploy's place among all the deploys, of any app
 */
record RuleEdit(
    Change.RuleText text,
    int release,
    Rulebook.Named rule,
    @Nullable RuleForm before,
    @Nullable RuleForm after) {

  static final Comparator<RuleEdit> ORDER =
      Comparator.comparingInt(RuleEdit::release).thenComparing(edit -> edit.text().rule());

  boolean adds() {
    return before == null && after != null;
  }

  boolean removes() {
    return before != null && after == null;
  }

  boolean isOfSameApp(RuleEdit other) {
    return text.deploy().app().equals(other.text.deploy().app());
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof RuleEdit edit && text.equals(edit.text);
  }

  @Override
  public int hashCode() {
    return text.hashCode();
  }
}
