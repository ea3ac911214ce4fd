package io.fabricwise.diagnosis.causes;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import com.google.common.collect.Table;
import io.fabricwise.diagnosis.control.App;
import io.fabricwise.diagnosis.control.Change;
import io.fabricwise.diagnosis.control.ControlHistory;
import io.fabricwise.diagnosis.control.DeviceKey;
import io.fabricwise.diagnosis.control.EditGraph;
import io.fabricwise.diagnosis.control.Query;
import io.fabricwise.diagnosis.control.Releases;
import io.fabricwise.diagnosis.control.Releases.Handover;
import io.fabricwise.diagnosis.replay.Counterfactual;
import io.fabricwise.diagnosis.trace.Probe;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.Value;
import io.fabricwise.rules.lang.Expr;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Finds which rule took over a removed rule's work, where the texts differ too much to tell: the
 * one that gives the lost packets the entries which the removed one would have given them.
 */
final class Handovers {
  private final ControlHistory past;
  private final Map<Set<Change>, Counterfactual> worlds = new HashMap<>();
  private final Table<Set<Probe>, Handover, Sign> seen = HashBasedTable.create();

  /** What the lost packets' entries show of a handover. */
  private enum Sign {
    SAME_ENTRIES,
    /** The new rule came as the old one went, and gives nothing. */
    SWAPPED,
    /** Neither rule makes a difference, which is also so if a third has taken over. */
    BOTH_IDLE,
    NONE
  }

  /** What becomes of some packets on a switch. */
  private record Effect(String device, Tuple.Key match, @Nullable Object action) {
    static Effect of(String device, Tuple entry, boolean byName) {
      Map<String, Value> match = new HashMap<>(entry.keyFields());
      match.keySet().removeAll(byName ? Set.of("priority") : Set.of("priority", "name"));
      return new Effect(device, Tuple.Key.of(entry.relation(), match), entry.find("action"));
    }
  }

  Handovers(ControlHistory past) {
    this.past = past;
  }

  /** The steps of a change, as far as some looks into tables show. */
  List<EditGraph.Step> steps(Change change, Set<Probe> looks) {
    if (past.rulebook().changedBy(change).isEmpty()) {
      return List.of();
    }
    Releases releases = past.rulebook().releases();
    List<Handover> since =
        releases.possibleHandovers().stream()
            .filter(each -> each.removal().time() >= change.time())
            .toList();
    Map<Handover, Sign> known = seen.row(looks);
    past.reads()
        .<Handover>completeEach(
            since.stream().filter(each -> !known.containsKey(each)).toList(),
            each -> known.put(each, sign(each, looks)));
    Set<Change.RuleText> withHeir =
        since.stream()
            .filter(each -> known.get(each) == Sign.SAME_ENTRIES)
            .map(Handover::removal)
            .collect(Collectors.toSet());
    // Undoing a rule's earlier edits undoes the one that took over, too.
    Map<List<Object>, Handover> latest = new HashMap<>();
    since.stream()
        .filter(
            each ->
                switch (known.getOrDefault(each, Sign.NONE)) {
                  case SAME_ENTRIES, SWAPPED -> true;
                  case BOTH_IDLE ->
                      !withHeir.contains(each.removal()) && releases.shareAnInput(each);
                  case NONE -> false;
                })
        .forEach(each -> latest.put(List.of(each.removal(), each.taker().rule()), each));
    // Two rules that one successor has replaced, from the same inputs, were wordings of one.
    SetMultimap<Change.RuleText, Change.RuleText> successors = HashMultimap.create();
    latest.values().stream()
        .filter(Handover::isSwap)
        .forEach(each -> successors.put(each.removal(), each.taker()));
    List<Handover> all = new ArrayList<>(latest.values());
    all.addAll(
        releases.toRemovedCopies(
            (one, other) -> !Collections.disjoint(successors.get(one), successors.get(other))));
    return releases.given(all).steps(change);
  }

  void forget() {
    worlds.clear();
    seen.clear();
  }

  private Sign sign(Handover handover, Set<Probe> looks) {
    List<Change> undone =
        new ArrayList<>(past.rulebook().releases().after(handover.removal().deploy()));
    Counterfactual withNew = world(undone);
    undone.addAll(handover.isNewRule() ? List.of(handover.taker()) : step(handover.taker()).own());
    undone.addAll(step(handover.taker()).along());
    Counterfactual withNeither = world(undone);
    undone.addAll(step(handover.removal()).own());
    undone.addAll(step(handover.removal()).along());
    Counterfactual withOld = world(undone);

    boolean byName = passesNamesOn(handover.taker()) && passesNamesOn(handover.removal());
    Set<Effect> ofNew = effects(withNew, withNeither, looks, byName);
    Set<Effect> ofOld = effects(withOld, withNeither, looks, byName);
    if (!Collections.disjoint(ofNew, ofOld)) {
      return Sign.SAME_ENTRIES;
    } else if (!handover.isNewRule() || !ofNew.isEmpty()) {
      return Sign.NONE;
    }
    // A rule may be renamed and spoiled at once.
    return handover.isSwap() ? Sign.SWAPPED : ofOld.isEmpty() ? Sign.BOTH_IDLE : Sign.NONE;
  }

  private EditGraph.Step step(Change.RuleText edit) {
    return past.rulebook().releases().given(List.of()).stepOf(edit);
  }

  private Counterfactual world(List<Change> undone) {
    return worlds.computeIfAbsent(new LinkedHashSet<>(undone), it -> new Counterfactual(past, it));
  }

  /** Whether a rule's entries bear the names of its inputs, and not one that the rule makes up. */
  private boolean passesNamesOn(Change.RuleText edit) {
    return past.rulebook().changedBy(edit).stream()
        .flatMap(rule -> rule.texts().stream())
        .map(App.Text::rule)
        .filter(Objects::nonNull)
        .allMatch(rule -> rule.term("name") instanceof Expr.Variable);
  }

  /** Those that only one of two worlds has. */
  private Set<Effect> effects(
      Counterfactual with, Counterfactual without, Set<Probe> looks, boolean byName) {
    SetMultimap<Counterfactual, Effect> effects = HashMultimap.create();
    past.reads()
        .<Probe>each(
            looks,
            look -> {
              for (DeviceKey place : with.differences(without, List.of(look))) {
                for (Counterfactual world : List.of(with, without)) {
                  Optional.ofNullable(world.tupleAt(place, Query.of(look)))
                      .ifPresent(
                          entry -> effects.put(world, Effect.of(place.device(), entry, byName)));
                }
              }
            });
    return Sets.symmetricDifference(effects.get(with), effects.get(without));
  }
}
