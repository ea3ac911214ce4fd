package io.fabricwise.diagnosis.causes;

import io.fabricwise.diagnosis.control.App;
import io.fabricwise.diagnosis.control.Change;
import io.fabricwise.diagnosis.control.ControlHistory;
import io.fabricwise.diagnosis.control.Rulebook;
import io.fabricwise.rules.lang.RuleException;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** Finds which of a blamed deploy's rules is at fault, by undoing only some of them. */
final class FaultyRule {
  /** What speaks against a rule, strongest first. */
  private enum Evidence {
    OLD_TEXT_ENDS_THE_LOSS,
    /** A rule that was added or renamed is judged together with the others of its relation. */
    OLD_RULES_OF_ITS_RELATION_END_THE_LOSS,
    BREAKS_ITS_TEXT,
    NONE
  }

  private final ControlHistory past;
  private final Trials trials;
  private final List<Trial> proofs;

  FaultyRule(ControlHistory past, Trials trials, List<Trial> proofs) {
    this.past = past;
    this.trials = trials;
    this.proofs = proofs;
  }

  /**
   * Empty if the app does not declare it.
   *
   * @param reached the rules through which the search came to the deploy, nearest the drop first
   */
  Optional<Rulebook.Named> of(Change change, List<String> reached) {
    if (!(change instanceof Change.Deploy deploy)) {
      return Optional.empty();
    }
    return Stream.concat(
            past.deviations().brokenBy(deploy).stream(), past.rulebook().changedBy(deploy).stream())
        .distinct()
        .min(
            Comparator.<Rulebook.Named, Evidence>comparing(rule -> against(rule, deploy))
                .thenComparing(rule -> !endsTheLoss(deploy, List.of(rule)))
                .thenComparing(rule -> !differs(rule))
                .thenComparing(rule -> !reached.contains(rule.name()))
                .thenComparingInt(rule -> reached.indexOf(rule.name())));
  }

  /** Empty if the deploy added the rule. */
  static String textBefore(Change.Deploy deploy, Rulebook.Named rule) {
    String before = "";
    for (App.Text text : rule.texts()) {
      if (deploy.equals(text.deploy())
          || (text.deploy() != null && text.deploy().time() > deploy.time())) {
        break;
      }
      before = text.text();
    }
    return before;
  }

  private Evidence against(Rulebook.Named rule, Change.Deploy deploy) {
    List<Rulebook.Named> alike =
        past.rulebook().changedBy(deploy).stream()
            .filter(other -> !Collections.disjoint(heads(other), heads(rule)))
            .toList();
    // Leaving out any new rule on the way to a deny ends the loss, however sound it is.
    if (!textBefore(deploy, rule).isEmpty() && endsTheLoss(deploy, List.of(rule))) {
      return Evidence.OLD_TEXT_ENDS_THE_LOSS;
    } else if (alike.contains(rule)
        && alike.stream().anyMatch(other -> !textBefore(deploy, other).isEmpty())
        && endsTheLoss(deploy, alike)) {
      return Evidence.OLD_RULES_OF_ITS_RELATION_END_THE_LOSS;
    }
    return past.deviations().brokenBy(deploy).contains(rule)
        ? Evidence.BREAKS_ITS_TEXT
        : Evidence.NONE;
  }

  private static List<String> heads(Rulebook.Named rule) {
    return rule.texts().stream()
        .map(App.Text::rule)
        .filter(Objects::nonNull)
        .map(text -> text.head().name())
        .toList();
  }

  private boolean differs(Rulebook.Named rule) {
    return proofs.stream().anyMatch(proof -> proof.world().reliance().differsBy(rule));
  }

  private boolean endsTheLoss(Change.Deploy deploy, List<Rulebook.Named> rules) {
    Optional<Trial> proof =
        proofs.stream()
            .filter(each -> each.undone().stream().anyMatch(undo -> undo.change().equals(deploy)))
            .findFirst();
    if (proof.isEmpty()) {
      return false;
    }
    Set<Change> undone = new LinkedHashSet<>(proof.get().world().undone());
    undone.remove(deploy);
    rules.forEach(rule -> undone.add(new Change.RuleText(deploy, rule.name())));
    try {
      return trials.delivers(undone);
    } catch (RuleException _) {
      // An old text need not fit its new neighbours.
      return false;
    }
  }
}
