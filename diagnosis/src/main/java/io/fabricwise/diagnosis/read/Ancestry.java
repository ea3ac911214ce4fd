package io.fabricwise.diagnosis.read;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Streams;
import io.fabricwise.diagnosis.memory.WorkingMemory;
import io.fabricwise.model.Cause;
import io.fabricwise.model.Op;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.answer.Missing;
import io.fabricwise.model.answer.Vertex;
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
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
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

  // A version that a sweep has taken could have given these citations another meaning.
  private final Set<Citation> nearSweptEdits = new HashSet<>();
  private final Map<Cited, String> nearSweptEffects = new HashMap<>();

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
    Set<RecordId> unread = new LinkedHashSet<>();
    for (RecordId id : ids) {
      if (!byId.containsKey(id)) {
        unread.add(id);
      }
    }
    if (!unread.isEmpty()) {
      history
          .records(List.copyOf(unread))
          .forEach((id, lookup) -> byId.putIfAbsent(id, link(id.device(), lookup)));
    }
    List<Link> links = new ArrayList<>(ids.size());
    for (RecordId id : ids) {
      links.add(requireNonNull(byId.get(id)));
    }
    return links;
  }

  /** The records among some links. */
  public static List<StateRecord> found(Collection<Link> links) {
    List<StateRecord> records = new ArrayList<>(links.size());
    for (Link link : links) {
      if (link instanceof Link.To(StateRecord record)) {
        records.add(record);
      }
    }
    return records;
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
    List<Map.Entry<Citation, StateRecord>> citations = new ArrayList<>();
    for (StateRecord record : level) {
      for (Cause cause : record.causes()) {
        switch (cause) {
          case RecordId id -> ids.add(id);
          case Cause.ByKey key -> citations.add(Map.entry(new Citation(key, record), record));
        }
      }
    }
    records(ids);
    if (!citations.isEmpty()) {
      settle(citations);
    }
    List<List<Link>> all = new ArrayList<>(level.size());
    for (StateRecord record : level) {
      List<Link> links = new ArrayList<>(record.causes().size());
      for (Cause cause : record.causes()) {
        links.add(known(cause, record));
      }
      all.add(links);
    }
    return all;
  }

  /** Resolves citations, each with the record that makes it, so that they are {@link #known}. */
  void settle(List<Map.Entry<Citation, StateRecord>> citations) {
    resolve(Lists.transform(citations, Map.Entry::getKey));
    resolveWithinTheInstant(citations);
    resolveNearEdits(citations);
  }

  /** A time alone cannot tell a cause from what came later in the same instant. */
  private void resolveWithinTheInstant(List<Map.Entry<Citation, StateRecord>> citations) {
    List<Map.Entry<Citation, StateRecord>> late = new ArrayList<>();
    for (var each : citations) {
      if (known(each.getKey().cause(), each.getValue()) instanceof Link.To(StateRecord found)
          && Citation.comesAfter(found, each.getValue())) {
        late.add(each);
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

  private void resolveNearEdits(List<Map.Entry<Citation, StateRecord>> citations) {
    List<Map.Entry<Citation, StateRecord>> open = new ArrayList<>();
    for (var each : citations) {
      Cited cited = new Cited(each.getKey().cause(), each.getValue().id());
      if (nearEdits.containsKey(each.getKey()) && rivals.putIfAbsent(cited, List.of()) == null) {
        open.add(each);
      }
    }
    for (var batch : Iterables.partition(open, CITATIONS_AT_ONCE)) {
      choose(batch);
    }
  }

  private void choose(List<Map.Entry<Citation, StateRecord>> batch) {
    List<Read.Select> reads =
        batch.stream()
            .flatMap(it -> requireNonNull(nearEdits.get(it.getKey())).reads(it.getValue()).stream())
            .toList();
    Map<Read.Select, Result<StateRecord>> results = new HashMap<>();
    Streams.forEachPair(reads.stream(), history.<StateRecord>read(reads).stream(), results::put);
    Function<Read.Select, Result<StateRecord>> read = select -> requireNonNull(results.get(select));
    List<SweptVersions.Span> spans = new ArrayList<>();
    for (var each : batch) {
      StateRecord citing = each.getValue();
      Cited cited = new Cited(each.getKey().cause(), citing.id());
      NearbyEdits edits = requireNonNull(nearEdits.get(each.getKey()));
      edits
          .choose(citing, read)
          .ifPresent(
              choice -> {
                remember(choice.version());
                settled.put(cited, new Link.To(choice.version()));
                rivals.put(cited, choice.rivals());
              });
      Result<StateRecord> effects = read.apply(NearbyEdits.effects(citing));
      spans.add(edits.effectsThatMatter(citing, effects));
      if (edits.lacksEarlierEdits(citing, read)) {
        nearSweptEffects.put(cited, cited.cause().device());
      }
    }
    new SweptVersions(history)
        .broken(spans).stream()
            .mapToObj(batch::get)
            .forEach(
                each ->
                    nearSweptEffects.put(
                        new Cited(each.getKey().cause(), each.getValue().id()),
                        each.getValue().device()));
  }

  Link known(Cause cause, StateRecord by) {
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
    List<SweptVersions.Found> found = new ArrayList<>();
    for (int i = 0; i < unread.size(); i++) {
      Link link = current(unread.get(i), results.get(i));
      byKey.put(unread.get(i), link);
      if (link instanceof Link.To(StateRecord version)) {
        found.add(new SweptVersions.Found(unread.get(i), version, results.get(i).coverage()));
      }
    }
    SweptVersions swept = new SweptVersions(history);
    Map<Citation, Reason> doubts = swept.doubts(found);
    doubts.forEach(
        (citation, reason) ->
            byKey.put(citation, new Link.Broken(new Missing(citation.cause().device(), reason))));
    List<SweptVersions.Span> spans = new ArrayList<>();
    for (int i = 0; i < foreign.size(); i++) {
      Citation citation = foreign.get(i);
      Result<StateRecord> around = results.get(unread.size() + i);
      NearbyEdits.of(citation, results.get(places.get(i)), around)
          .filter(_ -> !doubts.containsKey(citation))
          .ifPresent(edits -> nearEdits.put(citation, edits));
      spans.add(NearbyEdits.editsThatMatter(citation, around));
    }
    swept.broken(spans).stream().mapToObj(foreign::get).forEach(nearSweptEdits::add);
  }

  /**
   * The read that finds a key's version at a time, with those of any longer key that begins alike.
   */
  public static Read.Select select(Cause.ByKey cause, long time) {
    return new Citation(cause, time, false).through(time);
  }

  /** The version that a removal took away, which the removal itself need not repeat. */
  public Optional<StateRecord> removedBy(StateRecord removal) {
    Cause.ByKey key = new Cause.ByKey(removal.device(), removal.tuple().key());
    Citation before = new Citation(key, removal.time() - 1, false);
    Result<StateRecord> result = history.read(List.of(select(key, before.time()))).getFirst();
    return found(List.of(current(before, result))).stream().findFirst();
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
        noteDoubts(record, ambiguous, missing);
      }
    }
    all.sort(Comparator.comparing(Node::record, StateRecord.ORDER));
    return new Proof(all.stream().map(Node::vertex).toList(), List.copyOf(missing), ambiguous);
  }

  /** Whether any record whose causes have been read may have cited another version. */
  public boolean hasRivals() {
    return !rivals.isEmpty();
  }

  /** The versions that a record may have cited instead. Its {@link #causes} must have been read. */
  public Stream<StateRecord> rivalsOfCauses(StateRecord record) {
    return record.causes().stream()
        .flatMap(
            cause ->
                cause instanceof Cause.ByKey key
                    ? rivals.getOrDefault(new Cited(key, record.id()), List.of()).stream()
                    : Stream.of());
  }

  private void noteDoubts(
      StateRecord record, SetMultimap<RecordId, StateRecord> ambiguous, Set<Missing> missing) {
    for (Cause cause : record.causes()) {
      if (cause instanceof Cause.ByKey key
          && known(key, record) instanceof Link.To(StateRecord to)) {
        Cited cited = new Cited(key, record.id());
        ambiguous.putAll(to.id(), rivals.getOrDefault(cited, List.of()));
        String swept =
            nearSweptEdits.contains(new Citation(key, record))
                ? key.device()
                : nearSweptEffects.get(cited);
        if (swept != null) {
          missing.add(new Missing(swept, Reason.EXPIRED));
        }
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
