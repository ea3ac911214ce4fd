package io.fabricwise.diagnosis.causes;

import com.google.common.collect.Sets;
import io.fabricwise.diagnosis.control.BaseChanges;
import io.fabricwise.diagnosis.control.Change;
import io.fabricwise.diagnosis.control.EditGraph.Step;
import io.fabricwise.diagnosis.control.Rulebook;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Settles the conflicts of undoing deploys. A step of a deploy is in conflict if later edits rest
 * on it. It can go together with them, or stay together with them, and its deploy must get neither
 * credit nor blame for what undoing those does.
 */
final class Reverts {
  private static final int MAX_CHOICES = 16;

  private final Rulebook rulebook;
  private final List<Trial.Undo> undos;
  private final Predicate<List<Change>> delivers;

  /**
   * @param delivers whether undoing some changes ends the loss
   */
  Reverts(Rulebook rulebook, List<Trial.Undo> undos, Predicate<List<Change>> delivers) {
    this.rulebook = rulebook;
    this.undos = undos;
    this.delivers = delivers;
  }

  /** For undos that end the loss. A step in conflict stays unless its own undoing is needed. */
  List<Trial.Undo> keepingSoundSteps() {
    Set<Step> kept = new HashSet<>();
    for (Step step : conflicts()) {
      List<Change> rest = Trial.changes(keeping(Sets.union(kept, Set.of(step))));
      if (delivers.test(rest)) {
        kept.add(step);
      } else if (delivers.test(Stream.concat(rest.stream(), step.beyond().stream()).toList())) {
        // A later edit is at fault, and its undoing may have made the other steps look sound.
        List<Trial.Undo> others = keeping(Set.of(step));
        return delivers.test(Trial.changes(others))
            ? new Reverts(rulebook, others, delivers).keepingSoundSteps()
            : others;
      }
    }
    return keeping(kept);
  }

  /**
   * For undos that do not. Steps stay if the pair needs them or what rests on them, and undoing the
   * others of their deploy ends the loss.
   *
   * @param tradesLosses whether the whole undo of a deploy loses the packets for another reason. If
   *     not, the deploy may only have moved work between its rules, and half of that is no cure.
   */
  List<Trial.Undo> keepingNeededSteps(Predicate<Trial.Undo> tradesLosses) {
    return firstCure(keepingWhatOthersRestOn())
        .or(
            () ->
                undos.stream()
                    .filter(undo -> undo.steps().size() > 1)
                    .flatMap(
                        undo ->
                            firstCure(partsOf(undo)).filter(_ -> tradesLosses.test(undo)).stream())
                    .findFirst())
        .orElse(undos);
  }

  /** One step is at fault, or one is needed. */
  private static Stream<Set<Step>> partsOf(Trial.Undo undo) {
    Set<Step> all = new LinkedHashSet<>(undo.steps());
    return Stream.concat(
        all.stream().map(step -> Sets.difference(all, Set.of(step))),
        all.stream().map(step -> Set.of(step)));
  }

  private Stream<Set<Step>> keepingWhatOthersRestOn() {
    Set<Step> open = new LinkedHashSet<>();
    undos.stream()
        .filter(undo -> undo.steps().size() > 1)
        .flatMap(undo -> undo.steps().stream())
        .filter(step -> !step.along().isEmpty() || mayHaveTakenOver(step))
        .forEach(open::add);
    // A needed step is one among sound ones, so most may as well stay.
    return IntStream.iterate(open.size(), size -> size > 0, size -> size - 1)
        .boxed()
        .flatMap(size -> Sets.combinations(open, size).stream())
        .limit(MAX_CHOICES + (long) open.size())
        .filter(kept -> undos.stream().noneMatch(undo -> undoesNothing(undo, kept)));
  }

  private Optional<List<Trial.Undo>> firstCure(Stream<Set<Step>> stepsToKeep) {
    return stepsToKeep
        .map(this::keeping)
        .filter(choice -> delivers.test(Trial.changes(choice)))
        .map(choice -> new Reverts(rulebook, choice, delivers).keepingSoundSteps())
        .filter(choice -> delivers.test(Trial.changes(choice)))
        .findFirst();
  }

  private static boolean undoesNothing(Trial.Undo undo, Set<Step> kept) {
    return !undo.steps().isEmpty() && kept.containsAll(undo.steps());
  }

  /** {@link Handovers} sees only the switches that the lost packets reach. */
  private boolean mayHaveTakenOver(Step step) {
    return rulebook.releases().possibleHandovers().stream()
        .anyMatch(handover -> step.own().contains(handover.taker()));
  }

  /** Oldest first: undoing an older one hides what a later one does. */
  private List<Step> conflicts() {
    return undos.stream()
        .sorted(Comparator.comparing(Trial.Undo::change, Change.ORDER))
        .flatMap(undo -> undo.reverted().stream())
        .filter(step -> !step.beyond().isEmpty() && !isRolledBack(step))
        .toList();
  }

  /** Its entries may outlive the rollback, which is never at fault in its place. */
  private boolean isRolledBack(Step step) {
    return BaseChanges.tookAway(step.beyond().getLast().deploy(), rulebook);
  }

  private List<Trial.Undo> keeping(Set<Step> more) {
    return undos.stream()
        .map(undo -> undo.keeping(step -> more.contains(step) || undo.kept().contains(step)))
        .toList();
  }
}
