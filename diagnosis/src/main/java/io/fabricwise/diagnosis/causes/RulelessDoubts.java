package io.fabricwise.diagnosis.causes;

import static java.util.Objects.requireNonNull;

import io.fabricwise.diagnosis.control.App;
import io.fabricwise.diagnosis.control.BatchedReads;
import io.fabricwise.diagnosis.control.Change;
import io.fabricwise.diagnosis.control.ControlHistory;
import io.fabricwise.diagnosis.control.DeviceKey;
import io.fabricwise.diagnosis.control.DeviceLog;
import io.fabricwise.diagnosis.control.Fact;
import io.fabricwise.diagnosis.control.Query;
import io.fabricwise.diagnosis.control.SwitchRelations;
import io.fabricwise.diagnosis.loss.tables.Origins;
import io.fabricwise.diagnosis.replay.Counterfactual;
import io.fabricwise.model.Cause;
import io.fabricwise.model.Prefix;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.Relations;
import io.fabricwise.model.Source;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.Value;
import io.fabricwise.model.history.KeyFilter;
import io.fabricwise.model.packet.Outcome;
import io.fabricwise.rules.forwarding.Decision;
import io.fabricwise.rules.forwarding.Entry;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the apps without rules whose citations cannot carry a replay. Those say what a tuple was
 * made of. They do not say what had to be absent, what else would have made it, or what becomes of
 * a sum without one of its terms.
 */
final class RulelessDoubts {
  private final ControlHistory past;
  private final BatchedReads reads;
  private final Trials trials;
  private final LossOnset onset;
  private final Trial root;
  private final List<App> ruleless;

  /** A derived version that a replay puts back or takes away, and since when the record differs. */
  private record Moved(
      StateRecord version, boolean putBack, long since, List<StateRecord> inputs) {}

  RulelessDoubts(ControlHistory past, Trials trials, LossOnset onset) {
    this.onset = onset;
    this.trials = trials;
    this.past = past;
    this.reads = past.reads();
    root = trials.root();
    ruleless = reads.complete(past::appsWithoutRules);
  }

  SortedSet<String> about(Solution solution) {
    List<Trial> proofs = solution.proofs();
    SortedSet<String> apps = new TreeSet<>();
    if (ruleless.isEmpty()) {
      return apps;
    }
    IdentityHashMap<Trial, List<Moved>> moved = new IdentityHashMap<>();
    proofs.forEach(proof -> moved.put(proof, reads.complete(() -> moved(proof))));
    long since =
        moved.values().stream()
            .flatMap(List::stream)
            .mapToLong(Moved::since)
            .min()
            .orElse(Long.MAX_VALUE);
    Optional<List<StateRecord>> news =
        since == Long.MAX_VALUE ? Optional.of(List.of()) : news(since);
    for (Trial proof : proofs) {
      List<Moved> all = requireNonNull(moved.get(proof));
      Set<String> premises =
          all.stream()
              .flatMap(each -> each.inputs().stream())
              .map(input -> input.tuple().relation())
              .collect(Collectors.toSet());
      Predicate<Moved> isDoubtful =
          each ->
              news.isEmpty()
                  || isSumOfOthers(each, proof)
                  || hasChangedInput(each, proof)
                  || wasSetOffAnyway(each, proof)
                  || predatesABug(each, proof)
                  || news.get().stream().anyMatch(other -> mayAlter(other, each, premises, proof));
      reads
          .complete(() -> reads.filter(all, isDoubtful))
          .forEach(each -> apps.add(maker(each.version())));
    }
    List<Moved> byProofs = proofs.stream().map(moved::get).flatMap(List::stream).toList();
    for (Trial failed : trials.failed(1)) {
      if (failsOnAGuess(failed, solution)) {
        reads
            .complete(
                () ->
                    reads.filter(
                        Stream.concat(byProofs.stream(), moved(failed).stream()).toList(),
                        each -> isAReaction(each, failed)))
            .forEach(each -> apps.add(maker(each.version())));
      }
    }
    reads.<Trial>completeEach(
        trials.traced(solution.size()), failed -> apps.addAll(outranksItsOlderEntry(failed)));
    return apps;
  }

  /**
   * An entry is put back as the version of its day wrote it. If a later one has rewritten the entry
   * that beats it, say with another priority, it would have rewritten both.
   */
  private List<String> outranksItsOlderEntry(Trial failed) {
    Decision last = failed.trace().failing().getFirst().last();
    RecordId id = last.matched().isEmpty() ? null : last.matched().getLast().id();
    StateRecord winner = id == null ? null : reads.record(id);
    if (winner == null || past.rulebook().ruleOf(winner) != null) {
      return List.of();
    }
    StateRecord origin = past.triggers(past.restatements(winner).getFirst()).getLast();
    Predicate<DeviceKey> isOlder =
        place -> {
          StateRecord removal = past.lastVersion(place);
          return place.key().relation().equals(winner.tuple().relation())
              && removal != null
              && removal.op().removes()
              && removal.time() < origin.time()
              && failed.world().at(place) != null;
        };
    return past.describesApp(origin)
            && !reads
                .filter(
                    failed.world().differences(root.world(), Trial.probes(List.of(last))), isOlder)
                .isEmpty()
        ? List.of(origin.device())
        : List.of();
  }

  private String maker(StateRecord version) {
    return past.rulebook().makers(version).stream()
        .filter(ruleless::contains)
        .findFirst()
        .orElse(ruleless.getFirst())
        .device();
  }

  /** From the entries of both traces up to the changes, as far as the two worlds differ. */
  private List<Moved> moved(Trial proof) {
    Set<StateRecord> seen = new HashSet<>();
    List<Moved> moved = new ArrayList<>();
    List<StateRecord> level = new ArrayList<>();
    reads.<RecordId>each(
        Stream.concat(proof.hops().stream(), root.trace().failing().getFirst().hops().stream())
            .flatMap(hop -> hop.entries().stream())
            .map(Entry::id)
            .filter(Objects::nonNull)
            .distinct()
            .toList(),
        id -> Optional.ofNullable(reads.record(id)).ifPresent(level::add));
    while (!level.isEmpty()) {
      List<StateRecord> versions = level.stream().filter(seen::add).toList();
      level.clear();
      reads.<StateRecord>each(
          versions,
          version -> {
            if (version.op().isBase()
                || past.describesApp(version)
                || past.rulebook().ruleOf(version) != null) {
              return;
            }
            boolean takenAway = proof.world().descends(version);
            StateRecord next = takenAway || version.op().removes() ? null : successor(version);
            if (!takenAway && next == null) {
              return;
            }
            List<StateRecord> causes = reads.causes(version);
            level.addAll(takenAway ? reads.filter(causes, proof.world()::descends) : causes);
            if (takenAway) {
              Optional.ofNullable(past.recordOf(proof.world().at(DeviceKey.of(version))))
                  .ifPresent(level::add);
            } else if (next != null && proof.world().descends(next)) {
              level.add(next);
            }
            if (version.op().adds()) {
              moved.add(
                  new Moved(
                      version,
                      next != null,
                      (next == null ? version : next).time(),
                      past.inputs(version)));
            }
          });
    }
    return moved;
  }

  /** The version that ended this one, unless the key holds the same again. */
  private @Nullable StateRecord successor(StateRecord version) {
    if (version.tuple().equals(Fact.tupleOf(past.state().at(DeviceKey.of(version))))) {
      return null;
    }
    StateRecord last = past.restatements(version).getLast();
    return reads.versions(version, past.time()).stream()
        .dropWhile(each -> !each.equals(last))
        .skip(1)
        .findFirst()
        .orElse(null);
  }

  /**
   * A count or a list does not go with one of its terms. It takes another value, which the record
   * shows only if that term was the last to alter it.
   */
  private boolean isSumOfOthers(Moved moved, Trial proof) {
    StateRecord sum = moved.version();
    if (moved.putBack()
        || sum.tuple().valueFields().values().stream()
            .noneMatch(value -> value instanceof Value.Int || value instanceof Value.Items)) {
      return false;
    }
    List<StateRecord> versions = reads.versions(sum, past.time());
    boolean hasTerms =
        versions.stream()
            .map(past::inputs)
            .anyMatch(
                inputs ->
                    inputs.stream().map(each -> each.tuple().relation()).distinct().count()
                        < inputs.size());
    StateRecord trigger = past.trigger(sum);
    return hasTerms
        && (trigger == null
            || !proof.world().descends(trigger)
            || (!versions.isEmpty() && !proof.world().descends(versions.getLast())));
  }

  /**
   * Whether something that a tuple was made of has since taken another value, which the replay
   * leaves in place. That value may keep the tuple away, and a line's may make it again.
   */
  private boolean hasChangedInput(Moved moved, Trial proof) {
    return !reads
        .filter(
            moved.inputs(),
            input -> {
              StateRecord last = past.lastVersion(DeviceKey.of(input));
              return last != null
                  && last.op().adds()
                  && (moved.putBack() || last.op().isBase())
                  && last.time() > moved.since()
                  && !last.tuple().equals(input.tuple())
                  && !proof.world().descends(last);
            })
        .isEmpty();
  }

  /**
   * Whether a line that stands set a tuple off, and the replay takes it back only since some input
   * differs. Citations do not say what the app makes of that line with the other input.
   */
  private boolean wasSetOffAnyway(Moved moved, Trial proof) {
    Counterfactual world = proof.world();
    StateRecord made = moved.putBack() ? successor(moved.version()) : moved.version();
    return made != null
        && made.op().adds()
        && world.descends(made)
        && past.triggers(made).getLast().source() instanceof Source.Line
        && !world.descends(past.triggers(made).getLast())
        && world.undone().stream().noneMatch(Change.Deploy.class::isInstance)
        && (moved.putBack()
            || !reads
                .filter(
                    moved.inputs(),
                    input -> world.descends(input) && world.at(DeviceKey.of(input)) != null)
                .isEmpty());
  }

  /** A version that is seen to treat the same inputs otherwise need not make the old tuple. */
  private boolean predatesABug(Moved moved, Trial proof) {
    return moved.putBack()
        && past.rulebook().makers(moved.version()).stream()
            .flatMap(app -> app.deploys().stream())
            .filter(deploy -> deploy.time() > moved.since())
            .filter(deploy -> !proof.world().undone().contains(deploy))
            .anyMatch(
                deploy ->
                    trials.candidates(root).changes().stream()
                        .anyMatch(candidate -> candidate.change().equals(deploy)));
  }

  /**
   * If undoing what began the loss is not enough, later changes are in the way, and the app has
   * never had those without it. Only an entry that drops, or the same line's later text, shows that
   * they are.
   */
  private boolean failsOnAGuess(Trial failed, Solution solution) {
    Trial.Undo undo = failed.last();
    Outcome outcome = failed.trace().failing().getFirst().outcome();
    return undo.change().time() <= onset.time()
        && onset.includes(undo.change(), undo.branch())
        && (solution.size() > 1
            || solution.changes().stream().allMatch(cause -> cause.time() < undo.change().time()))
        && outcome != Outcome.ACL_DENY
        && outcome != Outcome.DISCARD
        && solution.changes().stream()
            .map(cause -> DeviceKey.of(cause.record()))
            .anyMatch(line -> !line.equals(DeviceKey.of(undo.change().record())));
  }

  /** Whether an app, and not a switch by itself, moved the tuple for a replay's undone change. */
  private boolean isAReaction(Moved moved, Trial trial) {
    StateRecord made = moved.putBack() ? successor(moved.version()) : moved.version();
    return made != null
        && !SwitchRelations.REPORTED.contains(made.tuple().relation())
        && trial.world().descends(made);
  }

  /** What the control plane has gained since a time and still holds, if no tuple is made of it. */
  private Optional<List<StateRecord>> news(long since) {
    SortedSet<String> devices = new TreeSet<>();
    ruleless.forEach(app -> devices.add(app.device()));
    reads.<String>completeEach(
        List.of(Relations.REPOSITORY, Relations.MONITOR),
        relation ->
            past.state()
                .select(new Query(Relations.INVENTORY_DEVICE, relation, KeyFilter.ALL))
                .forEach(listed -> devices.add(listed.tuple().text("device"))));
    Map<DeviceKey, StateRecord> latest = new LinkedHashMap<>();
    for (String device : devices) {
      Optional<List<StateRecord>> log = new DeviceLog(past.state(), device).since(since);
      if (log.isEmpty()) {
        return Optional.empty();
      }
      log.get().forEach(record -> latest.putIfAbsent(DeviceKey.of(record), record));
    }
    latest.values().removeIf(record -> record.op().removes() || past.describesApp(record));
    Set<Cause> used = new HashSet<>();
    latest.values().forEach(record -> used.addAll(record.causes()));
    return Optional.of(
        latest.values().stream()
            .filter(
                record ->
                    !used.contains(record.id())
                        && !used.contains(new Cause.ByKey(record.device(), record.tuple().key())))
            .filter(record -> !record.op().isBase() || Origins.isChange(record))
            .toList());
  }

  /**
   * Whether a tuple that came while the fault hid its effect may keep another away, as a drain of
   * its switch does, or give it another value, as a second line for its prefix does.
   *
   * @param premises the relations that tuples are made of, which therefore keep none away
   */
  private boolean mayAlter(StateRecord other, Moved moved, Set<String> premises, Trial proof) {
    Tuple tuple = moved.version().tuple();
    List<Value> about = new ArrayList<>(values(tuple));
    about.add(Value.of(moved.version().device()));
    boolean blocks =
        moved.putBack()
            && !other.tuple().relation().equals(tuple.relation())
            && !premises.contains(other.tuple().relation())
            && (areAmong(other.tuple().keyFields().values(), about)
                || areAmong(other.tuple().valueFields().values(), about));
    boolean rivals =
        moved.inputs().stream()
                .anyMatch(
                    input ->
                        input.tuple().relation().equals(other.tuple().relation())
                            && !DeviceKey.of(input).equals(DeviceKey.of(other)))
            && areAmong(tuple.keyFields().values(), values(other.tuple()));
    return (blocks || rivals)
        && other.time() >= moved.since()
        && past.restatements(other).getFirst().time() >= moved.since()
        && !proof.world().descends(other);
  }

  private static List<Value> values(Tuple tuple) {
    return Stream.concat(tuple.keyFields().values().stream(), tuple.valueFields().values().stream())
        .toList();
  }

  /** Only names and prefixes say what a tuple is about. */
  private static boolean areAmong(Collection<Value> values, List<Value> others) {
    List<Value> names =
        values.stream()
            .filter(value -> value instanceof Value.Text || value instanceof Prefix)
            .toList();
    return !names.isEmpty()
        && names.stream()
            .allMatch(name -> others.stream().anyMatch(other -> mayBeTheSame(name, other)));
  }

  private static boolean mayBeTheSame(Value one, Value other) {
    return (one instanceof Prefix a && other instanceof Prefix b)
        ? a.overlaps(b)
        : one.equals(other);
  }
}
