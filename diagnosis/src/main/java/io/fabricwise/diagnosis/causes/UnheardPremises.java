package io.fabricwise.diagnosis.causes;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Sets;
import io.fabricwise.diagnosis.control.App;
import io.fabricwise.diagnosis.control.Change;
import io.fabricwise.diagnosis.control.ControlHistory;
import io.fabricwise.diagnosis.control.DeclaredRule;
import io.fabricwise.diagnosis.control.DeviceKey;
import io.fabricwise.diagnosis.control.Fact;
import io.fabricwise.diagnosis.control.Query;
import io.fabricwise.diagnosis.replay.Counterfactual;
import io.fabricwise.diagnosis.trace.Probe;
import io.fabricwise.model.Prefix;
import io.fabricwise.model.Source;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.Value;
import io.fabricwise.rules.lang.Declaration;
import io.fabricwise.rules.plan.Pattern;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;

/**
 * Finds the late devices that may be all that keeps a failed replay from ending the loss. A rule
 * that both a candidate and such a device hold back leaves no sign of either on the switches.
 *
 * <p>Each lookup that the replay made on such a device is given the opposite result. The device
 * counts if that alone would not show on the way, and with the replay's undos ends the loss.
 */
final class UnheardPremises {
  /** Each takes two replays, and a rule may look up a key for every link. */
  private static final int MAX_GUESSES = 32;

  private final ControlHistory past;
  private final Trials trials;
  private final Map<String, Optional<Premise>> premises = new HashMap<>();
  private final Set<String> found = new TreeSet<>();
  private int guesses;

  /** A base relation, and the text of some rule that reads it. */
  private record Premise(Declaration declaration, StateRecord rule) {}

  UnheardPremises(ControlHistory past, Trials trials) {
    this.past = past;
    this.trials = trials;
  }

  /**
   * Those of the late devices for which some undo could have ended the loss. One that there is no
   * guess left for has not been ruled out, and counts too.
   *
   * @param vacant the lookups at which a rule stopped, before it could lead to any candidate
   */
  Set<String> thatCouldSave(List<Trial> failed, List<Query> vacant, Set<String> late) {
    for (Trial trial : failed) {
      for (Query lookup : lookups(trial.world().reliance().queries(), late)) {
        guess(lookup, () -> saves(opposite(lookup), trial.world(), trial.failingProbes()));
      }
    }
    for (Query lookup : lookups(vacant, late)) {
      if (!found.contains(lookup.device())) {
        guessBeyond(lookup);
      }
    }
    return found;
  }

  private void guess(Query lookup, BooleanSupplier saves) {
    String device = requireNonNull(lookup.device());
    if (!found.contains(device) && (++guesses > MAX_GUESSES || saves.getAsBoolean())) {
      found.add(device);
    }
  }

  /** Sorted, since the order in which rules run depends on which reads had to wait. */
  private List<Query> lookups(List<Query> all, Set<String> late) {
    return all.stream()
        .filter(query -> query.device() != null && late.contains(query.device()))
        .filter(query -> premise(query).isPresent())
        .distinct()
        .sorted(Comparator.comparing(Query::toString))
        .toList();
  }

  /**
   * A late tuple may supply the key of a rule's next premise. A made-up one shows where that is
   * looked up, and each change that is recorded there then gives a key to guess.
   */
  private void guessBeyond(Query lookup) {
    Counterfactual madeUp = new Counterfactual(past, List.of(opposite(lookup)));
    var _ = differ(madeUp, trials.root().world(), trials.root().failingProbes());
    Declaration declaration = premise(lookup).orElseThrow().declaration();
    List<Query> next =
        madeUp.reliance().queries().stream().sorted(Comparator.comparing(Query::toString)).toList();
    for (int column = 1; column < declaration.keyColumns(); column++) {
      Declaration.Field open = declaration.column(column);
      for (Query query : lookup.filter().equal(open.name()) == null ? next : List.<Query>of()) {
        for (int i = 0; i < query.filter().equalities(); i++) {
          if (query.filter().equalValue(i).equals(anyValue(open))) {
            guessEachKey(lookup, open.name(), query, i);
          }
        }
      }
    }
  }

  /** For the changes that the next premise would meet, whatever one of its fields were. */
  private void guessEachKey(Query lookup, String field, Query next, int equality) {
    Query any = new Query(next.device(), next.relation(), next.filter().withoutEquality(equality));
    for (StateRecord change :
        past.reads().complete(() -> past.state().versions(any, past.time(), true))) {
      Value key = change.tuple().find(next.filter().equalField(equality));
      if (key != null
          && (change.source() instanceof Source.Line || change.source() instanceof Source.Event)) {
        Query keyed =
            new Query(lookup.device(), lookup.relation(), lookup.filter().where(field, key));
        Counterfactual undone = new Counterfactual(past, List.of(new Change.Edit(List.of(change))));
        guess(lookup, () -> saves(opposite(keyed), undone, trials.root().failingProbes()));
      }
    }
  }

  /** Whether a guess that alone would not show on the way lets some undos end the loss. */
  private boolean saves(Change guess, Counterfactual undone, Set<Probe> failing) {
    List<Change> both = new ArrayList<>(undone.undone());
    both.add(guess);
    if (!differ(new Counterfactual(past, both), undone, failing)) {
      return false;
    }
    Set<Probe> probes = Sets.union(failing, trials.root().failingProbes());
    return !differ(new Counterfactual(past, List.of(guess)), trials.root().world(), probes)
        && trials.delivers(both);
  }

  private boolean differ(Counterfactual one, Counterfactual other, Set<Probe> probes) {
    return !past.reads().complete(() -> one.differences(other, probes)).isEmpty();
  }

  /** Takes away what a lookup found, or gives it a tuple if it found none. */
  private Change opposite(Query lookup) {
    String device = requireNonNull(lookup.device());
    Premise premise = premise(lookup).orElseThrow();
    Map<DeviceKey, Optional<Fact>> tuples = new TreeMap<>();
    past.reads()
        .complete(() -> past.state().select(lookup))
        .forEach(fact -> tuples.put(fact.place(), Optional.empty()));
    if (tuples.isEmpty()) {
      Fact fact = matching(device, lookup, premise.declaration());
      tuples.put(fact.place(), Optional.of(fact));
    }
    return new Change.Substitute(premise.rule(), tuples);
  }

  private static Fact matching(String device, Query lookup, Declaration declaration) {
    Value[] row = new Value[declaration.columns()];
    row[0] = new Value.Text(device);
    for (int column = 1; column < row.length; column++) {
      Declaration.Field field = declaration.column(column);
      Value given = lookup.filter().equal(field.name());
      given = given != null ? given : lookup.filter().overlapping(field.name());
      row[column] = given != null ? given : anyValue(field);
    }
    return new Fact(device, declaration.tuple(row), null);
  }

  private static Value anyValue(Declaration.Field field) {
    return switch (field.type()) {
      case TEXT, ANY -> new Value.Text("");
      case INT -> new Value.Int(0);
      case BOOL -> new Value.Bool(true);
      case PREFIX -> Prefix.ANY_V4;
      case LIST -> new Value.Items(List.of());
    };
  }

  private Optional<Premise> premise(Query lookup) {
    return premises.computeIfAbsent(lookup.relation(), this::premise);
  }

  /** Empty for a relation that rules derive, since its inputs say what it holds. */
  private Optional<Premise> premise(String relation) {
    if (!past.rulebook().deriving(relation).isEmpty()) {
      return Optional.empty();
    }
    for (App app : past.rulebook().apps()) {
      for (List<App.Text> texts : app.texts().values()) {
        for (App.Text text : texts.reversed()) {
          DeclaredRule rule = text.rule();
          for (Pattern atom : rule == null ? List.<Pattern>of() : rule.compiled().atoms()) {
            if (atom.declaration().name().equals(relation)) {
              return Optional.of(new Premise(atom.declaration(), text.record()));
            }
          }
        }
      }
    }
    return Optional.empty();
  }
}
