package io.fabricwise.diagnosis.read;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.SetMultimap;
import io.fabricwise.diagnosis.memory.WorkingMemory;
import io.fabricwise.model.Cause;
import io.fabricwise.model.Op;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.answer.Missing;
import io.fabricwise.model.answer.Vertex;
import io.fabricwise.model.history.Coverage;
import io.fabricwise.model.history.History;
import io.fabricwise.model.history.KeyFilter;
import io.fabricwise.model.history.Lookup;
import io.fabricwise.model.history.Read;
import io.fabricwise.model.history.Reason;
import io.fabricwise.model.history.Result;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * One question's view of the graph. It remembers what it has read, and resolves causes that were
 * cited by key. Not thread-safe.
 */
public final class Ancestry {
  /** The most vertices in a proof, and the most links in a chain of triggers. */
  public static final int MAX_VERTICES = 20_000;

  /** A read and its result take many times the memory of the link that they give. */
  private static final int CITATIONS_AT_ONCE = 4096;

  /** A record, or the device that should have it. */
  public sealed interface Link {
    record To(StateRecord record) implements Link {}

    record Broken(Missing missing) implements Link {}
  }

  /** Each may return every version of that instant. */
  private static final int MAX_READS_OF_AN_INSTANT = 64;

  private final History history;
  private final Map<RecordId, Link> byId = new HashMap<>();
  private final Map<Citation, Link> byKey = new HashMap<>();
  private final Map<Citation, NearbyEdits> nearEdits = new HashMap<>();

  /** The citations that mean another version than the one that was current by the clocks. */
  private final Map<Cited, Link> settled = new HashMap<>();

  private final Map<Cited, List<StateRecord>> rivals = new HashMap<>();

  private final Map<RecordId, Node> nodes = new HashMap<>();
  private final Map<RecordId, Link> origins = new HashMap<>();

  private record Cited(Cause.ByKey cause, RecordId by) {}

  private record Node(StateRecord record, List<Link> causes, Vertex vertex) {}

  public Ancestry(History history) {
    this.history = history;
  }

  /** The end of each chain of triggers that has been followed, for whoever follows them to keep. */
  public Map<RecordId, Link> origins() {
    return origins;
  }

  /** Saves reading a record that is at hand. */
  void remember(StateRecord record) {
    byId.put(record.id(), new Link.To(record));
  }

  /** One link for each id, in order. */
  public List<Link> records(Collection<RecordId> ids) {
    WorkingMemory.check();
    List<RecordId> unread = ids.stream().filter(id -> !byId.containsKey(id)).distinct().toList();
    if (!unread.isEmpty()) {
      history
          .records(unread)
          .forEach((id, lookup) -> byId.putIfAbsent(id, link(id.device(), lookup)));
    }
    return ids.stream().map(id -> requireNonNull(byId.get(id))).toList();
  }

  /** The records among some links. */
  public static List<StateRecord> found(Collection<Link> links) {
    return links.stream()
        .flatMap(link -> link instanceof Link.To(StateRecord to) ? Stream.of(to) : Stream.of())
        .toList();
  }

  private static Link link(String device, Lookup<StateRecord> lookup) {
    return switch (lookup) {
      case Lookup.Found<StateRecord>(StateRecord record) -> new Link.To(record);
      case Lookup.Missing<StateRecord>(Reason reason) ->
          new Link.Broken(new Missing(device, reason));
    };
  }

  /** For each record, its causes, the trigger first. The whole level is read at once. */
  public List<List<Link>> causes(List<StateRecord> level) {
    List<RecordId> ids = new ArrayList<>();
    List<Citation> citations = new ArrayList<>();
    for (StateRecord record : level) {
      for (Cause cause : record.causes()) {
        switch (cause) {
          case RecordId id -> ids.add(id);
          case Cause.ByKey key -> citations.add(new Citation(key, record));
        }
      }
    }
    records(ids);
    resolve(citations);
    resolveWithinTheInstant(level);
    resolveNearEdits(level);
    return level.stream()
        .map(record -> record.causes().stream().map(cause -> known(cause, record)).toList())
        .toList();
  }

  /** A time alone cannot tell a cause from what came later in the same instant. */
  private void resolveWithinTheInstant(List<StateRecord> level) {
    List<Map.Entry<Citation, StateRecord>> late = new ArrayList<>();
    for (StateRecord record : level) {
      for (Cause cause : record.causes()) {
        if (cause instanceof Cause.ByKey key
            && known(key, record) instanceof Link.To(StateRecord found)
            && Citation.comesAfter(found, record)) {
          late.add(Map.entry(new Citation(key, record), record));
        }
      }
    }
    for (var batch : Iterables.partition(late, MAX_READS_OF_AN_INSTANT)) {
      Iterator<Result<StateRecord>> results =
          history
              .<StateRecord>read(
                  batch.stream().map(each -> each.getKey().withinTheInstant()).toList())
              .iterator();
      for (var each : batch) {
        Cause.ByKey key = each.getKey().cause();
        settled.put(
            new Cited(key, each.getValue().id()),
            link(key.device(), each.getKey().among(results.next(), each.getValue())));
      }
    }
  }

  private void resolveNearEdits(List<StateRecord> level) {
    List<Map.Entry<Citation, StateRecord>> open = new ArrayList<>();
    for (StateRecord record : nearEdits.isEmpty() ? List.<StateRecord>of() : level) {
      for (Cause cause : record.causes()) {
        if (cause instanceof Cause.ByKey key
            && nearEdits.containsKey(new Citation(key, record))
            && rivals.putIfAbsent(new Cited(key, record.id()), List.of()) == null) {
          open.add(Map.entry(new Citation(key, record), record));
        }
      }
    }
    for (var batch : Iterables.partition(open, CITATIONS_AT_ONCE)) {
      Iterator<Result<StateRecord>> results =
          history
              .<StateRecord>read(
                  batch.stream().map(each -> NearbyEdits.effects(each.getValue())).toList())
              .iterator();
      for (var each : batch) {
        Cited cited = new Cited(each.getKey().cause(), each.getValue().id());
        requireNonNull(nearEdits.get(each.getKey()))
            .choose(each.getValue(), results.next())
            .ifPresent(
                choice -> {
                  remember(choice.version());
                  settled.put(cited, new Link.To(choice.version()));
                  rivals.put(cited, choice.rivals());
                });
      }
    }
  }

  private Link known(Cause cause, StateRecord by) {
    Link link =
        requireNonNull(
            switch (cause) {
              case RecordId id -> byId.get(id);
              case Cause.ByKey key ->
                  settled.getOrDefault(new Cited(key, by.id()), byKey.get(new Citation(key, by)));
            });
    // A change that was dropped under overload is cited by the id of its gap.
    return link instanceof Link.To(StateRecord record) && record.op() == Op.GAP
        ? new Link.Broken(new Missing(record.device(), Reason.GAP))
        : link;
  }

  private void resolve(List<Citation> citations) {
    List<Citation> unread =
        citations.stream().filter(each -> !byKey.containsKey(each)).distinct().toList();
    Lists.partition(unread, CITATIONS_AT_ONCE).forEach(this::read);
  }

  private void read(List<Citation> unread) {
    WorkingMemory.check();
    List<Integer> places =
        IntStream.range(0, unread.size()).filter(i -> !unread.get(i).own()).boxed().toList();
    List<Citation> foreign = places.stream().map(unread::get).toList();
    List<Result<StateRecord>> results =
        history.read(
            Stream.concat(
                    unread.stream().map(each -> select(each.cause(), each.time())),
                    foreign.stream().map(NearbyEdits::around))
                .toList());
    for (int i = 0; i < foreign.size(); i++) {
      Citation citation = foreign.get(i);
      NearbyEdits.of(citation, results.get(places.get(i)), results.get(unread.size() + i))
          .ifPresent(edits -> nearEdits.put(citation, edits));
    }
    List<Doubtful> doubtful = new ArrayList<>();
    for (int i = 0; i < unread.size(); i++) {
      Citation citation = unread.get(i);
      Coverage coverage = results.get(i).coverage();
      Link link = current(citation, results.get(i));
      byKey.put(citation, link);
      if (link instanceof Link.To(StateRecord found) && citation.mayHaveBeenSwept(coverage)) {
        doubtful.add(new Doubtful(citation, found, coverage));
      }
    }
    if (!doubtful.isEmpty()) {
      check(doubtful);
    }
  }

  private record Doubtful(Citation citation, StateRecord found, Coverage coverage) {}

  private void check(List<Doubtful> doubtful) {
    List<Result<StateRecord>> results =
        history.read(
            doubtful.stream()
                .map(each -> each.citation().through(each.coverage().expiredBefore()))
                .toList());
    Map<Doubtful, Link> open = new LinkedHashMap<>();
    for (int i = 0; i < doubtful.size(); i++) {
      Doubtful each = doubtful.get(i);
      each.citation()
          .doubt(each.found(), each.coverage(), results.get(i))
          .map(reason -> new Link.Broken(new Missing(each.found().device(), reason)))
          .ifPresent(broken -> open.put(each, broken));
    }
    if (open.isEmpty()) {
      return;
    }
    List<Read.Select> reads =
        open.keySet().stream().map(each -> each.citation().lifetimeOf(each.found())).toList();
    Iterator<Result<StateRecord>> lifetimes = history.<StateRecord>read(reads).iterator();
    open.forEach(
        (each, broken) -> {
          if (!each.citation().isWithin(lifetimes.next())) {
            byKey.put(each.citation(), broken);
          }
        });
  }

  /**
   * The read that finds a key's version at a time, with those of any longer key that begins alike.
   */
  public static Read.Select select(Cause.ByKey cause, long time) {
    return new Citation(cause, time, false).through(time);
  }

  private Link current(Citation citation, Result<StateRecord> result) {

    Optional<StateRecord> version =
        result.items().stream()
            .filter(each -> each.tuple().key().equals(citation.cause().key()))
            .findFirst();
    Optional<Reason> unknown =
        result.coverage().unknownToCitation(citation.time(), version.isPresent());
    if (unknown.isPresent() || version.isEmpty()) {
      return new Link.Broken(
          new Missing(citation.cause().device(), unknown.orElse(Reason.UNRECORDED)));
    }
    remember(version.get());
    return new Link.To(version.get());
  }

  /** The record that first said the same. A device that restarts says everything again. */
  public StateRecord firstStated(StateRecord record) {
    if (record.id().incarnation() == 1) {
      return record;
    }
    Tuple.Key key = record.tuple().key();
    long before = record.time() - 1;
    return history
        .read(
            new Read.Select(
                record.device(), key.relation(), KeyFilter.exactly(key), before, before))
        .items()
        .stream()
        .filter(earlier -> earlier.op().adds() && earlier.tuple().equals(record.tuple()))
        .findFirst()
        .map(this::firstStated)
        .orElse(record);
  }

  /** Closes some records over their ancestors. Every answer's vertices come from here. */
  public Proof close(Collection<RecordId> roots) {
    Set<Missing> missing = new TreeSet<>();
    Set<RecordId> seen = new HashSet<>();
    List<Node> all = new ArrayList<>();
    SetMultimap<RecordId, StateRecord> ambiguous = LinkedHashMultimap.create();
    List<Link> links = records(roots);
    while (!links.isEmpty()) {
      List<StateRecord> level = new ArrayList<>();
      for (Link link : links) {
        switch (link) {
          case Link.Broken(Missing why) -> missing.add(why);
          case Link.To(StateRecord record) when seen.contains(record.id()) -> {}
          case Link.To(StateRecord record) when seen.size() == MAX_VERTICES ->
              missing.add(new Missing(record.device(), Reason.TOO_LARGE));
          case Link.To(StateRecord record) -> {
            seen.add(record.id());
            level.add(record);
          }
        }
      }
      List<StateRecord> fresh = level.stream().filter(it -> !nodes.containsKey(it.id())).toList();
      Iterator<List<Link>> causes = causes(fresh).iterator();
      for (StateRecord record : fresh) {
        WorkingMemory.check();
        List<Link> own = causes.next();
        nodes.put(record.id(), new Node(record, own, vertex(record, own)));
      }
      links = new ArrayList<>();
      for (StateRecord record : level) {
        all.add(requireNonNull(nodes.get(record.id())));
        links.addAll(all.getLast().causes());
        noteRivals(record, ambiguous);
      }
    }
    all.sort(Comparator.comparing(Node::record, StateRecord.ORDER));
    return new Proof(all.stream().map(Node::vertex).toList(), List.copyOf(missing), ambiguous);
  }

  private void noteRivals(StateRecord record, SetMultimap<RecordId, StateRecord> ambiguous) {
    for (Cause cause : record.causes()) {
      if (cause instanceof Cause.ByKey key
          && known(key, record) instanceof Link.To(StateRecord to)) {
        ambiguous.putAll(to.id(), rivals.getOrDefault(new Cited(key, record.id()), List.of()));
      }
    }
  }

  /** A missing cause that was cited by id stays listed; one cited by key has no id to list. */
  private static Vertex vertex(StateRecord record, List<Link> causes) {
    List<RecordId> ids = new ArrayList<>();
    for (int i = 0; i < causes.size(); i++) {
      if (record.causes().get(i) instanceof RecordId id) {
        ids.add(id);
      } else if (causes.get(i) instanceof Link.To(StateRecord cause)) {
        ids.add(cause.id());
      }
    }
    return Vertex.of(record, ids);
  }
}
