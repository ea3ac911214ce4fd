package io.fabricwise.diagnosis.replay;

import static java.util.Objects.requireNonNull;

import io.fabricwise.diagnosis.trace.Probe;
import io.fabricwise.diagnosis.trace.TableSource;
import io.fabricwise.model.Relations;
import io.fabricwise.model.StateRecord;
import io.fabricwise.rules.forwarding.Entry;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** The state at the moment, had some changes never happened. */
public final class World implements State, TableSource {
  private static final int MAX_DEPTH = 100;
  private static final int MAX_WIDE = 8;

  private final Past past;
  private final Set<Change> undone;
  private final Lineage lineage;
  private final Set<String> byLineage;
  private final Rederivation rederivation;
  private final @Nullable Admission admission;

  /** The relations that can differ from the record. All others cost nothing. */
  private final Set<String> tainted = new HashSet<>();

  private final Map<Query, SortedMap<Place, Optional<Fact>>> deltas = new HashMap<>();
  private final Map<Query, Integer> deferredIn = new HashMap<>();
  private final Map<String, List<Query>> wider = new HashMap<>();
  private final SortedSet<String> consulted = new TreeSet<>();
  private int depth;
  private final Set<Query> queries = new LinkedHashSet<>();

  public World(Past past, Collection<Change> changes) {
    this.past = past;
    undone = new LinkedHashSet<>(changes);
    lineage = new Lineage(past, this, undone);
    byLineage = undone.isEmpty() ? Set.of() : lineage.relations();
    rederivation = new Rederivation(past, this, undone);
    boolean mayRefuse =
        byLineage.contains(Relations.REJECTED)
            || !(undone.isEmpty() || past.distrust().fullTables().isEmpty());
    admission = mayRefuse ? new Admission(past, this, lineage) : null;

    Set<String> roots = new HashSet<>(byLineage);
    roots.addAll(rederivation.relations());
    if (admission != null) {
      roots.addAll(List.of(Relations.ROUTE, Relations.REJECTED));
    }
    for (Change change : undone) {
      consulted.add(change.record().device());
      switch (change) {
        case Change.Edit edit ->
            edit.records().forEach(record -> roots.add(record.tuple().relation()));
        case Change.Substitute substitute ->
            substitute.equivalents().forEach(fact -> roots.add(fact.tuple().relation()));
        case Change.Deploy _ -> {}
      }
    }
    tainted.addAll(roots);
    roots.forEach(root -> tainted.addAll(past.rulebook().downstream(root)));
  }

  public Set<Change> undone() {
    return Collections.unmodifiableSet(undone);
  }

  /** The rules in force for a relation, apart from those that keep. */
  public List<DeclaredRule> rules(String relation) {
    return rederivation.rules(relation);
  }

  /** Whether a record comes from one of the undone changes. */
  public boolean descends(StateRecord record) {
    return lineage.descends(record);
  }

  /** Whether what has been worked out so far rests only on rules that the apps keep to. */
  public boolean isCertain() {
    return !lineage.guessed()
        && !rederivation.arbiter().mended()
        && countedOn().keySet().stream().noneMatch(past.distrust()::isBroken);
  }

  /**
   * Whether the route's table is full here, and no replay shows what it makes of a route other than
   * the one that it last held.
   */
  public boolean mightRefuse(Fact route) {
    if (select(Past.fullness(route.place())).isEmpty()
        || (admission != null && admission.replays(route.place()))) {
      return false;
    }
    return past.moment().versions(route.place().query(), past.time(), true).stream()
        .noneMatch(last -> Forwarding.alike(last.tuple(), route.tuple()));
  }

  /** Whether this rule has been seen to derive something else than the record holds. */
  public boolean differsBy(Rulebook.Named rule) {
    return rederivation.differsBy(rule);
  }

  /** The keys to which each rule has given a tuple that the record may lack. */
  public Map<Rulebook.Named, SortedSet<Place>> countedOn() {
    return Collections.unmodifiableMap(rederivation.arbiter().countedOn());
  }

  /** The tuples that undone deploys have given up, by the other rules that could derive them. */
  public Map<Rulebook.Named, Set<Fact>> rivals() {
    return Collections.unmodifiableMap(rederivation.arbiter().rivals());
  }

  /** Whether a switch is dead in the record and alive here. */
  public boolean revives(String device) {
    return rederivation.revives(device);
  }

  /**
   * Whether a route that was looked up on a switch has other inputs here. It may come out the same
   * now, and yet have moved in between.
   */
  public boolean reachesRoutesOf(String device) {
    return rederivation.reachesRoutesOf(device);
  }

  /** The devices whose state or rules went into what has been worked out so far. */
  public SortedSet<String> consulted() {
    return Collections.unmodifiableSortedSet(consulted);
  }

  /** What the rules have looked up so far. */
  List<Query> queries() {
    return List.copyOf(queries);
  }

  void consult(Query query) {
    queries.add(query);
    consult(query.device());
  }

  void consult(@Nullable String device) {
    if (device != null) {
      consulted.add(device);
    }
  }

  boolean isTainted(String relation) {
    return tainted.contains(relation);
  }

  @Override
  public List<Fact> select(Query query) {
    if (!isTainted(query.relation())) {
      return past.moment().select(query);
    }
    past.reads().both(() -> past.moment().select(query), () -> delta(query));
    SortedMap<Place, Optional<Fact>> delta = delta(query);
    List<Fact> recorded = past.moment().select(query);
    if (delta.isEmpty()) {
      return recorded;
    }
    List<Fact> facts = new ArrayList<>(recorded);
    facts.removeIf(fact -> delta.containsKey(fact.place()));
    delta.values().forEach(fact -> fact.ifPresent(facts::add));
    return facts;
  }

  /** Whether any of these looks into a table would find something that treats packets otherwise. */
  public boolean alters(Collection<Probe> probes) {
    Set<Place> altered = new HashSet<>();
    past.reads()
        .<Probe>each(
            probes,
            probe ->
                delta(Query.of(probe))
                    .forEach(
                        (place, now) -> {
                          if (!Forwarding.alike(
                              Fact.tupleOf(recordedAt(place, Query.of(probe))),
                              now.map(Fact::tuple).orElse(null))) {
                            altered.add(place);
                          }
                        }));
    return !altered.isEmpty();
  }

  /** A key's recorded tuple, taken from the read of a query that covers it if that is possible. */
  @Nullable Fact recordedAt(Place place, Query covering) {
    if (covering.device() == null) {
      return past.moment().at(place);
    }
    for (Fact fact : past.moment().select(covering)) {
      if (fact.tuple().key().equals(place.key())) {
        return fact;
      }
    }
    return null;
  }

  /** The keys that match and differ from the record, with what they hold instead. */
  SortedMap<Place, Optional<Fact>> delta(Query query) {
    if (!isTainted(query.relation())) {
      return Collections.emptySortedMap();
    }
    SortedMap<Place, Optional<Fact>> known = deltas.get(query);
    if (known != null) {
      return known;
    }
    SortedMap<Place, Optional<Fact>> delta = fromWider(query);
    if (delta == null) {
      // Records whose causes form a cycle can make a difference depend on itself.
      if (depth == MAX_DEPTH) {
        throw new Reads.TooLarge();
      }
      // Layered rules reach one query in exponentially many ways, so it is tried once a round.
      int round = past.reads().round();
      if (deferredIn.getOrDefault(query, -1) == round) {
        throw past.reads().again();
      }
      depth++;
      try {
        delta = workOut(query);
      } catch (Reads.Deferred e) {
        deferredIn.put(query, round);
        throw e;
      } finally {
        depth--;
      }
      List<Query> wide = wider.computeIfAbsent(query.relation(), _ -> new ArrayList<>());
      if (wide.size() < MAX_WIDE
          && query.isWide()
          && !Forwarding.RELATIONS.contains(query.relation())) {
        wide.add(query);
      }
    }
    // Nearly all are empty, and a search keeps every one.
    deltas.put(query, delta.isEmpty() ? Collections.emptySortedMap() : delta);
    return delta;
  }

  /** Rules look up many single keys of a relation whose whole difference is known by then. */
  private @Nullable SortedMap<Place, Optional<Fact>> fromWider(Query query) {
    for (Query wide : wider.getOrDefault(query.relation(), List.of())) {
      if (wide.covers(query)) {
        SortedMap<Place, Optional<Fact>> delta = new TreeMap<>();
        requireNonNull(deltas.get(wide))
            .forEach(
                (place, fact) -> {
                  if (query.matches(place)) {
                    delta.put(place, fact);
                  }
                });
        return delta;
      }
    }
    return null;
  }

  private SortedMap<Place, Optional<Fact>> workOut(Query query) {
    SortedMap<Place, Optional<Fact>> delta = new TreeMap<>();
    boolean admits =
        query.relation().equals(Relations.ROUTE) || query.relation().equals(Relations.REJECTED);
    past.reads()
        .both(
            () -> {
              if (byLineage.contains(query.relation())
                  && !query.relation().equals(Relations.REJECTED)) {
                lineage.undo(query, delta);
              }
            },
            () -> rederivation.undo(query, delta));
    if (admission != null && admits) {
      admission.correct(query, delta);
    }
    past.reads().<Change>each(undone, change -> undo(change, query, delta));
    return delta;
  }

  private void undo(Change change, Query query, Map<Place, Optional<Fact>> delta) {
    switch (change) {
      case Change.Edit edit -> {
        for (StateRecord record : edit.records()) {
          if (query.matches(record.device(), record.tuple())) {
            undo(record, delta);
          }
        }
      }
      case Change.Substitute substitute ->
          substitute.equivalents().stream()
              .filter(fact -> query.matches(fact.device(), fact.tuple()))
              .forEach(fact -> delta.put(fact.place(), Optional.of(fact)));
      case Change.Deploy _ -> {}
    }
  }

  /** A base tuple takes the last of its versions that is not undone. */
  private void undo(StateRecord record, Map<Place, Optional<Fact>> delta) {
    List<StateRecord> versions = past.reads().versions(record, past.time());
    if (!versions.isEmpty() && lineage.isUndone(versions.getLast())) {
      delta.put(
          Place.of(record),
          versions.reversed().stream()
              .filter(version -> !lineage.isUndone(version))
              .findFirst()
              .filter(version -> version.op().adds())
              .map(Fact::of));
    }
  }

  @Override
  public void load(List<Probe> probes) {
    past.tables().load(probes);
    List<Query> waiting = new ArrayList<>();
    for (Probe probe : probes) {
      if (isTainted(probe.relation())) {
        waiting.add(Query.of(probe));
      }
    }
    past.reads().<Query>completeEach(waiting, this::delta);
  }

  @Override
  public @Nullable List<Entry> atHand(Probe probe) {
    List<Entry> recorded = past.tables().atHand(probe);
    if (recorded == null || !isTainted(probe.relation())) {
      return recorded;
    }
    try {
      return patched(probe, recorded);
    } catch (Reads.Deferred _) {
      return null;
    }
  }

  private List<Entry> patched(Probe probe, List<Entry> recorded) {
    SortedMap<Place, Optional<Fact>> delta = delta(Query.of(probe));
    if (delta.isEmpty()) {
      return recorded;
    }
    List<Entry> entries = new ArrayList<>(recorded);
    entries.removeIf(entry -> delta.containsKey(new Place(probe.device(), entry.tuple().key())));
    delta.values().stream()
        .flatMap(Optional::stream)
        .forEach(fact -> entries.add(new Entry(fact.tuple(), fact.id())));
    return entries;
  }
}
