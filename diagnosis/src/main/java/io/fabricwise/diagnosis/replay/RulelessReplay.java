package io.fabricwise.diagnosis.replay;

import io.fabricwise.diagnosis.control.ControlHistory;
import io.fabricwise.diagnosis.control.DeviceKey;
import io.fabricwise.diagnosis.control.Fact;
import io.fabricwise.model.StateRecord;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Guesses what an app that declares no rules would hold, from what it has done before: a tuple that
 * it once made of some inputs holds when those inputs do, and the latest such tuple wins.
 *
 * <p>Going back one version is not enough. While a fault keeps an entry away, links still fail and
 * return, and no record says what the app would have done to that entry.
 */
final class RulelessReplay {
  private static final int MAX_DEPTH = 32;

  private final ControlHistory past;
  private final long earliest;
  private final BiPredicate<List<StateRecord>, Integer> givesWay;
  private final Consumer<StateRecord> goesBackPast;
  private final Map<DeviceKey, Optional<Fact>> held = new HashMap<>();

  /**
   * @param earliest before which no version comes from an undone change
   * @param givesWay whether the version at an index comes from an undone change
   * @param goesBackPast told of each version that the one before it has to stand in for
   */
  RulelessReplay(
      ControlHistory past,
      long earliest,
      BiPredicate<List<StateRecord>, Integer> givesWay,
      Consumer<StateRecord> goesBackPast) {
    this.goesBackPast = goesBackPast;
    this.past = past;
    this.earliest = earliest;
    this.givesWay = givesWay;
  }

  /** What a record's key holds in the replay. */
  @Nullable Fact at(StateRecord record) {
    return at(record, 0);
  }

  private @Nullable Fact at(StateRecord record, int depth) {
    Optional<Fact> known = held.get(DeviceKey.of(record));
    if (known == null) {
      // Versions of different ages can cite each other in a circle.
      known = Optional.ofNullable(depth < MAX_DEPTH ? guess(record, depth + 1) : recorded(record));
      held.put(DeviceKey.of(record), known);
    }
    return known.orElse(null);
  }

  private @Nullable Fact guess(StateRecord record, int depth) {
    List<StateRecord> versions = past.reads().versions(record, past.time());
    boolean gaveWay = false;
    boolean wasRemoved = false;
    boolean goesFar = false;
    for (int index = versions.size() - 1; index >= 0; index--) {
      past.reads().spend(1);
      StateRecord version = versions.get(index);
      if (givesWay.test(versions, index)) {
        gaveWay = true;
      } else if (version.op().removes()) {
        if (index == 0 || !canLapse(version, versions.get(index - 1), depth)) {
          return null;
        }
        wasRemoved = true;
      } else if (wasRemoved) {
        if (returns(version, gaveWay, depth)) {
          return Fact.of(version);
        } else if (!cameToAnEmptiedKey(versions, index)) {
          return null;
        } else if (!goesFar) {
          // Their causes are fetched together, and not in a round each.
          past.reads()
              .each(
                  versions.stream().filter(each -> each.time() >= earliest).toList(),
                  past.reads()::causes);
          goesFar = true;
        }
      } else {
        return gaveWay && hasLostAnInput(version, versions.get(index + 1), depth)
            ? null
            : Fact.of(version);
      }
      goesBackPast.accept(version);
    }
    return null;
  }

  /** Only a tuple that came to an empty key and went again leaves no trace. */
  private boolean cameToAnEmptiedKey(List<StateRecord> versions, int index) {
    return index > 0
        && versions.get(index - 1).op().removes()
        && versions.get(index - 1).time() >= earliest;
  }

  /** Whether a removal was for an input's sake, or for something that is over. */
  private boolean canLapse(StateRecord removal, StateRecord removed, int depth) {
    List<StateRecord> causes = past.reads().causes(removal);
    if (causes.isEmpty() || past.describesApp(causes.getFirst())) {
      return false;
    }
    StateRecord trigger = causes.getFirst();
    return past.inputs(removed).stream()
            .anyMatch(input -> DeviceKey.of(input).equals(DeviceKey.of(trigger)))
        || (trigger.op().adds() && at(trigger, depth) == null);
  }

  /** If its inputs are back in the record too and the app left it out, no undo gets the credit. */
  private boolean returns(StateRecord version, boolean gaveWay, int depth) {
    Set<StateRecord> lacking = new HashSet<>();
    Set<StateRecord> restored = new HashSet<>();
    past.reads()
        .<StateRecord>each(
            past.inputs(version),
            input -> {
              if (!holds(input, at(input, depth))) {
                lacking.add(input);
              } else if (!holds(input, recorded(input))) {
                restored.add(input);
              }
            });
    return lacking.isEmpty() && (gaveWay || !restored.isEmpty());
  }

  /** An input that the version outlived while it stood was never needed. */
  private boolean hasLostAnInput(StateRecord version, StateRecord displacer, int depth) {
    // An effect comes a moment after the change that took its input.
    long displaced = Math.min(displacer.time(), past.triggers(displacer).getLast().time());
    Set<StateRecord> lost = new HashSet<>();
    past.reads()
        .<StateRecord>each(
            past.inputs(version),
            input -> {
              List<StateRecord> versions = past.reads().versions(input, past.time());
              int last = versions.size() - 1;
              if (last >= 0
                  && (versions.get(last).time() >= displaced || givesWay.test(versions, last))
                  && at(input, depth) == null) {
                lost.add(input);
              }
            });
    return !lost.isEmpty();
  }

  private @Nullable Fact recorded(StateRecord record) {
    return past.state().at(DeviceKey.of(record));
  }

  private static boolean holds(StateRecord input, @Nullable Fact fact) {
    return Objects.equals(input.tuple(), Fact.tupleOf(fact));
  }
}
