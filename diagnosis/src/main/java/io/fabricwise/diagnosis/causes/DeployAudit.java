package io.fabricwise.diagnosis.causes;

import static java.util.Objects.requireNonNull;

import io.fabricwise.diagnosis.control.BugDetector;
import io.fabricwise.diagnosis.control.Change;
import io.fabricwise.diagnosis.control.Conformance;
import io.fabricwise.diagnosis.control.ControlHistory;
import io.fabricwise.diagnosis.control.DeclaredRule;
import io.fabricwise.diagnosis.control.Derivation;
import io.fabricwise.diagnosis.control.Deviations;
import io.fabricwise.diagnosis.control.DeviceKey;
import io.fabricwise.diagnosis.control.Fact;
import io.fabricwise.diagnosis.control.Join;
import io.fabricwise.diagnosis.control.Query;
import io.fabricwise.diagnosis.control.Rulebook;
import io.fabricwise.diagnosis.control.State;
import io.fabricwise.diagnosis.control.Statements;
import io.fabricwise.diagnosis.control.SwitchRelations;
import io.fabricwise.diagnosis.replay.Counterfactual;
import io.fabricwise.model.Prefix;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.Times;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.Value;
import io.fabricwise.model.history.KeyFilter;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Looks at what a deploy did to a rule's other tuples, before a replay may count on that rule.
 *
 * <p>A bug that comes while a fault already keeps a tuple away leaves no record on that key, but
 * usually does on its neighbours. An app that was last deployed while the pair still worked has
 * proved itself, and costs no reads.
 */
final class DeployAudit {

  private static final int MAX_SAMPLES = 12;

  /** Listing a rule's outputs stops at this cost, in rows. */
  private static final int MAX_ROWS = 4_000;

  private static final int ROWS_PER_READ = 4;
  private static final int MAX_CHECKED_RECORDS = 4;

  /** A prefix's neighbours are the 32 that are nearest. */
  private static final int NEIGHBOUR_BITS = 5;

  /** Most deploys are through by then. No answer rests on that, since a statement has to say so. */
  private static final long SOON = 10 * Times.SECOND;

  /** Some of a rule's keys, around the time of one deploy. */
  private record Sample(Rulebook.Named rule, Change.Deploy deploy, Query keys) {}

  private static final class TooMany extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  private final ControlHistory past;
  private final BugDetector bugs;
  private final LossOnset onset;
  private final Set<Sample> taken = new HashSet<>();
  private final Set<DeclaredRule> unlisted = new HashSet<>();

  private final Map<DeclaredRule, Set<DeviceKey>> outputs = new HashMap<>();

  DeployAudit(ControlHistory past, BugDetector bugs, LossOnset onset) {
    this.past = past;
    this.bugs = bugs;
    this.onset = onset;
  }

  /** Tells {@link Deviations} what it finds. */
  void check(List<Trial> proofs) {
    Set<Sample> samples = new LinkedHashSet<>();
    Set<Change.Deploy> deploys = new LinkedHashSet<>();
    for (Trial proof : proofs) {
      Counterfactual world = proof.world();
      Map<Rulebook.Named, Collection<DeviceKey>> trusted =
          new LinkedHashMap<>(world.reliance().countedOn());
      world
          .reliance()
          .rivals()
          .forEach(
              (rival, freed) ->
                  trusted.putIfAbsent(rival, freed.stream().map(Fact::place).toList()));
      world
          .reliance()
          .rivals()
          .forEach(
              (rival, freed) ->
                  past.reads()
                      .<Fact>completeEach(List.copyOf(freed), fact -> judgeDisplaced(fact, rival)));
      trusted.forEach(
          (rule, places) ->
              untried(rule, world)
                  .forEach(deploy -> samples(rule, deploy, places).forEach(samples::add)));
      trusted.keySet().forEach(rule -> deploys.addAll(untried(rule, world)));
      if (world.revivesAny(proof.trace().switches())) {
        samples.addAll(onLivingSwitches(proof));
      }
    }
    for (Deviations.Bug bug : past.deviations().bugs()) {
      Set<DeviceKey> asked = past.deviations().forecasts().getOrDefault(bug.rule(), Set.of());
      DeclaredRule text = bug.rule().current();
      if (!asked.isEmpty() && text != null) {
        // What the rule does elsewhere shows which of their values mark those left out.
        List<Fact> omitted = past.deviations().conductOf(bug).someOmitted();
        Stream.of(asked, omitted.stream().map(Fact::place).toList(), outputs(text))
            .flatMap(places -> samples(bug.rule(), bug.since(), places))
            .forEach(samples::add);
      }
    }
    past.reads().<Change.Deploy>completeEach(deploys, deploy -> judge(nextInLog(deploy), deploy));
    take(samples);
    take(samples.stream().filter(this::showsNothing).flatMap(this::elsewhere).toList());
  }

  /** What a rule had put on a key, before an undone deploy took it over, may have been a bug's. */
  private void judgeDisplaced(Fact freed, Rulebook.Named rival) {
    StateRecord record = past.recordOf(freed);
    StateRecord taken = record == null ? null : past.restatements(record).getFirst();
    StateRecord displaced = taken == null ? null : past.previous(taken);
    if (displaced != null
        && displaced.op().adds()
        && rival.equals(past.rulebook().ruleOf(displaced))
        && !(bugs.at(freed.place(), displaced.time()) instanceof Conformance.Broken)) {
      // It was sound when it was made, and may have been kept for too long.
      bugs.at(freed.place(), requireNonNull(taken).time() - 1);
    }
  }

  /** The fault may have left the rule nothing to do on these switches when the deploy came. */
  private boolean showsNothing(Sample sample) {
    return keptNothing(sample.rule(), sample.deploy());
  }

  private Stream<Sample> elsewhere(Sample sample) {
    DeclaredRule text = sample.rule().current();
    return text == null ? Stream.of() : samples(sample.rule(), sample.deploy(), outputs(text));
  }

  /** Learns more of a known bug, around these keys. */
  void check(Deviations.Bug bug, Collection<DeviceKey> places) {
    take(samples(bug.rule(), bug.since(), places).toList());
  }

  /**
   * The deploys that say they left a rule alone, and that came too late for the pair to have worked
   * under them in the way that the replay has it.
   */
  List<Change.Deploy> untried(Rulebook.Named rule, Counterfactual world) {
    if (rule.app().deploys().size() == 1) {
      return List.of();
    }
    long since = world.undone().stream().mapToLong(Change::time).reduce(onset.time(), Math::min);
    return rule.app().deploys().reversed().stream()
        .filter(deploy -> deploy.time() >= since && !rule.app().isFirst(deploy))
        .filter(deploy -> !rule.deploys().contains(deploy) && !world.undone().contains(deploy))
        .toList();
  }

  /** A dead switch shows nothing of a deploy, so the rules that write to it are seen elsewhere. */
  private List<Sample> onLivingSwitches(Trial proof) {
    Counterfactual world = proof.world();
    List<Sample> samples = new ArrayList<>();
    for (String relation : new TreeSet<>(SwitchRelations.RELATIONS)) {
      for (Rulebook.Named rule : past.rulebook().deriving(relation)) {
        DeclaredRule text = rule.current();
        List<Change.Deploy> deploys = untried(rule, world);
        if (text == null || deploys.isEmpty() || !SwitchRelations.isWritten(relation)) {
          continue;
        }
        List<Tuple.Key> wanted =
            world.reliance().countedOn().getOrDefault(rule, new TreeSet<>()).stream()
                .map(DeviceKey::key)
                .toList();
        List<DeviceKey> places = new ArrayList<>(outputs(text));
        if (places.isEmpty()) {
          for (Tuple.Key key : wanted) {
            proof.trace().switches().forEach(device -> places.add(new DeviceKey(device, key)));
          }
        }
        if (places.stream().noneMatch(place -> world.revives(place.device()))) {
          // If it broke for the pair's own entries, it may have put them on the dead switch.
          places.removeIf(place -> !looksUp(proof, place));
        }
        places.sort(Comparator.comparing(place -> !wanted.contains(place.key())));
        deploys.forEach(deploy -> samples(rule, deploy, places).forEach(samples::add));
      }
    }
    return samples;
  }

  private static boolean looksUp(Trial proof, DeviceKey place) {
    return proof.trace().ways().values().stream()
        .flatMap(List::stream)
        .filter(hop -> hop.device().equals(place.device()))
        .flatMap(hop -> hop.searches().stream())
        .anyMatch(
            search -> new Query(place.device(), search.relation(), search.filter()).matches(place));
  }

  /** The keys that a rule's text derives on all devices; none if they are too many to list. */
  Set<DeviceKey> outputs(DeclaredRule rule) {
    return outputs.computeIfAbsent(rule, this::list);
  }

  /**
   * Whether the rule has had no tuple on any living switch since a deploy that declared nothing.
   */
  boolean hasNeverRun(Rulebook.Named rule, Counterfactual world) {
    DeclaredRule text = rule.current();
    return text != null
        && untried(rule, world).stream()
            .filter(deploy -> past.rulebook().changedBy(deploy).isEmpty())
            .anyMatch(deploy -> keptNothing(rule, deploy))
        && outputs(text).stream().allMatch(place -> world.revives(place.device()))
        && !unlisted.contains(text);
  }

  private boolean keptNothing(Rulebook.Named rule, Change.Deploy deploy) {
    return past.deviations().conductOf(new Deviations.Bug(rule, deploy)).someKept().isEmpty();
  }

  private Set<DeviceKey> list(DeclaredRule rule) {
    Query anywhere = new Query(null, rule.head().name(), KeyFilter.ALL);
    try {
      return past.reads()
          .complete(
              () -> {
                int[] rows = {0};
                State limited =
                    query -> {
                      rows[0] += ROWS_PER_READ;
                      if (rows[0] > MAX_ROWS) {
                        throw new TooMany();
                      }
                      List<Fact> found = past.state().select(query);
                      rows[0] += found.size();
                      return found;
                    };
                return Derivation.all(
                        past.reads(), List.of(rule), anywhere, limited, Join.Observer.NONE)
                    .keySet();
              });
    } catch (TooMany _) {
      unlisted.add(rule);

      return Set.of();
    }
  }

  private static Stream<Sample> samples(
      Rulebook.Named rule, Change.Deploy deploy, Collection<DeviceKey> places) {
    return places.stream()
        .flatMap(place -> neighbours(place).stream())
        .distinct()
        .limit(MAX_SAMPLES)
        .map(keys -> new Sample(rule, deploy, keys));
  }

  /** A relation may have a tuple for every link or rack, so only a part of it is read. */
  private static List<Query> neighbours(DeviceKey place) {
    String relation = place.key().relation();
    List<KeyFilter> filters = new ArrayList<>();
    for (Map.Entry<String, Value> field : place.key().fields().entrySet()) {
      if (field.getValue() instanceof Prefix prefix && !field.getKey().equals("src")) {
        Prefix around = prefix.withLength(Math.max(0, prefix.length() - NEIGHBOUR_BITS));
        return List.of(
            new Query(place.device(), relation, KeyFilter.ALL.overlaps(field.getKey(), around)));
      }
      filters.add(KeyFilter.ALL.where(field.getKey(), field.getValue()));
    }
    boolean whole = filters.size() < 2 || SwitchRelations.isWritten(relation);
    return (whole ? List.of(KeyFilter.ALL) : filters)
        .stream().map(filter -> new Query(place.device(), relation, filter)).toList();
  }

  private void take(Collection<Sample> samples) {
    past.reads().<Sample>completeEach(samples.stream().filter(taken::add).toList(), this::take);
  }

  private void take(Sample sample) {
    Change.Deploy deploy = sample.deploy();

    SortedMap<DeviceKey, Fact> kept = new TreeMap<>();
    List<Fact> dropped = new ArrayList<>();
    List<StateRecord> changes = new ArrayList<>();
    Map<DeviceKey, Tuple> held = new HashMap<>();
    ControlHistory then = enoughOfThePast(sample);
    for (StateRecord version : then.state().versions(sample.keys(), deploy.time() - 1, false)) {
      Tuple now = version.op().adds() ? version.tuple() : null;
      Tuple before = held.put(DeviceKey.of(version), now);
      if (version.time() < deploy.time()) {
        if (sample.rule().equals(past.rulebook().ruleOf(version))) {
          kept.put(DeviceKey.of(version), Fact.of(version));
        }
      } else if (!Objects.equals(before, now)) {
        Fact lost = kept.remove(DeviceKey.of(version));
        if (isSetOffBy(version, deploy)) {
          changes.add(version);
          Optional.ofNullable(lost).filter(_ -> now == null).ifPresent(dropped::add);
        }
      }
    }

    Deviations.Bug suspected = new Deviations.Bug(sample.rule(), deploy);
    if (judge(changes, deploy).contains(suspected) && !sample.rule().app().isRolledBack(deploy)) {
      dropped.forEach(fact -> past.deviations().omitted(suspected, fact));
    }
    if (past.deviations().conductOf(suspected).adds()) {
      changes.stream()
          .filter(record -> record.op().adds())
          .filter(record -> sample.rule().equals(past.rulebook().ruleOf(record)))
          .forEach(record -> past.deviations().added(suspected, Fact.of(record)));
    }
    // A switch that the deploy may not have reached yet has shown nothing.
    String app = sample.rule().app().device();
    if (!kept.isEmpty() && Statements.on(then, app, kept.firstKey()).through() >= deploy.time()) {
      past.deviations().kept(suspected, kept.values());
    }
  }

  /**
   * A deploy that was soon stated to be through, and had touched none of the keys, never will. That
   * span does not grow with the question's moment, so a node reads it once for all questions.
   */
  private ControlHistory enoughOfThePast(Sample sample) {
    Change.Deploy deploy = sample.deploy();
    Query keys = sample.keys();
    if (past.time() <= deploy.time() + SOON || !past.deviations().bugs().isEmpty()) {
      return past;
    }
    ControlHistory soon = past.at(deploy.time() + SOON);
    String app = sample.rule().app().device();
    var table =
        new DeviceKey(requireNonNull(keys.device()), Tuple.Key.of(keys.relation(), Map.of()));
    past.reads().attempt(() -> Statements.on(soon, app, table));
    List<StateRecord> versions = soon.state().versions(keys, deploy.time() - 1, false);
    return Statements.on(soon, app, table).through() >= deploy.time()
            && versions.stream().noneMatch(version -> isSetOffBy(version, deploy))
        ? soon
        : past;
  }

  /** What a deploy does to the app's own tuples comes right after it in the app's log. */
  private List<StateRecord> nextInLog(Change.Deploy deploy) {
    RecordId id = deploy.record().id();
    List<StateRecord> records = new ArrayList<>();
    past.reads()
        .<Integer>each(
            IntStream.rangeClosed(1, MAX_CHECKED_RECORDS).boxed().toList(),
            step ->
                Optional.ofNullable(past.state().recordSoFar(id.withSeq(id.seq() + step)))
                    .ifPresent(records::add));
    return records;
  }

  /** The bugs that the first few of each rule's firings show, if the deploy set them off. */
  private Set<Deviations.Bug> judge(List<StateRecord> records, Change.Deploy deploy) {
    Map<Rulebook.Named, Integer> checked = new HashMap<>();
    Set<Deviations.Bug> found = new HashSet<>();
    past.reads()
        .<StateRecord>each(
            records,
            record -> {
              Rulebook.Named rule =
                  isSetOffBy(record, deploy) ? past.rulebook().ruleOf(record) : null;
              if (rule != null && checked.merge(rule, 1, Integer::sum) <= MAX_CHECKED_RECORDS) {
                bugs.behind(record, rule).ifPresent(found::add);
              }
            });
    return found;
  }

  private static boolean isSetOffBy(StateRecord record, Change.Deploy deploy) {
    return record.causes().indexOf(deploy.record().id()) == 0;
  }
}
