package io.fabricwise.diagnosis.replay;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Sets;
import io.fabricwise.diagnosis.control.Change;
import io.fabricwise.diagnosis.control.ControlHistory;
import io.fabricwise.diagnosis.control.Derivation;
import io.fabricwise.diagnosis.control.DeviceKey;
import io.fabricwise.diagnosis.control.Fact;
import io.fabricwise.diagnosis.control.Join;
import io.fabricwise.diagnosis.control.Query;
import io.fabricwise.diagnosis.control.Rulebook;
import io.fabricwise.diagnosis.control.State;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Replays a relation whose rules keep. A key holds what they derive now, or else what they derived
 * when they last fired, so the replay goes back over the changes of their inputs until they do.
 */
public final class KeepReplay {
  private final Counterfactual world;
  private final ControlHistory past;

  /** A key's last derivation, and the last time at which it held. */
  public record Kept(Derivation derivation, long time) {}

  public KeepReplay(Counterfactual world) {
    this.world = world;
    past = world.past();
  }

  /** Whether the rules can say what the relation holds, with the undone changes and without. */
  boolean replays(String relation) {
    List<Rulebook.Named> rules = past.rulebook().deriving(relation);
    return !Rulebook.keeping(Set.of(), rules).isEmpty()
        && !Rulebook.keeping(world.undone(), rules).isEmpty()
        && rules.stream().noneMatch(past.deviations()::isBroken);
  }

  /** Corrects what the citations gave, for each key whose record the rules reproduce. */
  void correct(Query query, Map<DeviceKey, Optional<Fact>> delta) {
    SortedSet<DeviceKey> keys = new TreeSet<>(delta.keySet());
    past.reads()
        .both(
            () ->
                keys.addAll(derive(query, world, world.undone(), world.replayedInputs()).keySet()),
            () -> {
              keys.addAll(derive(query, world, Set.of(), world.recordedInputs()).keySet());
              past.state().select(query).forEach(fact -> keys.add(fact.place()));
            });
    past.reads().<DeviceKey>each(keys, place -> correct(place, delta));
  }

  private void correct(DeviceKey place, Map<DeviceKey, Optional<Fact>> delta) {
    Fact actual = past.state().at(place);
    Kept was = last(place, Set.of(), Counterfactual::recordedInputs);
    if (!Derivation.agrees(was == null ? null : was.derivation(), actual)) {
      return;
    }
    Kept now = last(place);
    if (Derivation.agrees(now == null ? null : now.derivation(), actual)) {
      delta.remove(place);
    } else {
      delta.put(place, Optional.ofNullable(now).map(kept -> kept.derivation().fact()));
    }
  }

  /** How a key came by what it holds in this world; null if the rules never gave it anything. */
  public @Nullable Kept last(DeviceKey place) {
    return last(place, world.undone(), Counterfactual::replayedInputs);
  }

  private @Nullable Kept last(
      DeviceKey place, Set<Change> undone, Function<Counterfactual, State> inputs) {
    for (long time = past.time(); time > 0; ) {
      past.reads().spend(1);
      Counterfactual then = world.at(time);
      Set<Query> read = new LinkedHashSet<>();
      Derivation derived =
          derive(place.query(), then, undone, inputs.apply(then).noting(read::add)).get(place);
      if (derived != null) {
        return new Kept(derived, time);
      }
      time = lastChange(then.past(), Sets.union(read, Set.of(place.query())), undone) - 1;
      noteExpiry(read, time);
    }
    return null;
  }

  private SortedMap<DeviceKey, Derivation> derive(
      Query query, Counterfactual then, Set<Change> undone, State inputs) {
    List<Rulebook.Named> rules = then.past().rulebook().deriving(query.relation());
    return Derivation.all(
        past.reads(), Rulebook.keeping(undone, rules), query, inputs, Join.Observer.NONE);
  }

  /** A sweep keeps every line, but not all that was derived from them. */
  private void noteExpiry(Set<Query> read, long time) {
    for (Query input : read) {
      String device = input.device();
      if (device != null
          && time > 0
          && !past.rulebook().deriving(input.relation()).isEmpty()
          && time < past.state().expiredBefore(device)) {
        world.reliance().expired.add(device);
      }
    }
  }

  /** When any of these keys last changed, in the record or by an undo; 0 if none ever has. */
  private static long lastChange(ControlHistory then, Set<Query> read, Set<Change> undone) {
    NavigableSet<Long> times = new TreeSet<>(List.of(0L));
    undone.forEach(change -> times.add(change.time()));
    then.reads()
        .<Query>each(
            read,
            query ->
                then.state()
                    .versions(query, then.time(), true)
                    .forEach(last -> times.add(last.time())));
    return requireNonNull(times.floor(then.time()));
  }
}
