package io.fabricwise.diagnosis.answer;

import static java.util.Objects.requireNonNull;

import io.fabricwise.diagnosis.read.Ancestry;
import io.fabricwise.diagnosis.read.Durations;
import io.fabricwise.diagnosis.read.Known;
import io.fabricwise.diagnosis.read.Marks;
import io.fabricwise.diagnosis.read.MissingEvidence;
import io.fabricwise.diagnosis.read.Proof;
import io.fabricwise.diagnosis.read.Spellings;
import io.fabricwise.model.Cause;
import io.fabricwise.model.Op;
import io.fabricwise.model.Prefix;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.Spelling;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.Times;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.answer.Explanation;
import io.fabricwise.model.answer.Lagging;
import io.fabricwise.model.answer.Missing;
import io.fabricwise.model.answer.PacketList;
import io.fabricwise.model.answer.Vertex;
import io.fabricwise.model.history.Coverage;
import io.fabricwise.model.history.History;
import io.fabricwise.model.history.Lookup;
import io.fabricwise.model.history.Read;
import io.fabricwise.model.history.Reason;
import io.fabricwise.model.history.Result;
import io.fabricwise.model.packet.Flow;
import io.fabricwise.model.packet.Hop;
import io.fabricwise.model.packet.Packet;
import io.fabricwise.model.packet.PacketId;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Answers {@code explain}: one record or packet, with all its ancestors. */
public final class Explanations {
  private static final int MOST_LONGER_KEYS = 20;

  private final Spellings spellings;
  private final Marks marks;
  private final Ancestry ancestry;

  private final History whole;

  /** {@code history} may end earlier than {@code whole}, which alone tells who is lagging. */
  public Explanations(History history, History whole) {
    this.whole = whole;
    spellings = new Spellings(history);
    marks = new Marks(spellings);
    ancestry = new Ancestry(marks);
  }

  /** A record, or a packet with its whole tree rebuilt from its hops' templates. */
  public Explanation of(String id) {
    Optional<PacketId> packetId = PacketId.tryParse(id);
    if (packetId.isEmpty()) {
      return explanation(null, List.of(RecordId.parse(id)), List.of());
    }
    return switch (marks.packet(packetId.get())) {
      case Lookup.Found<Packet>(Packet packet) ->
          explanation(PacketList.Item.of(packet), roots(packet.flow()), List.of());
      case Lookup.Missing<Packet>(Reason reason) ->
          explanation(null, List.of(), List.of(new Missing(packetId.get().device(), reason)));
    };
  }

  private static List<RecordId> roots(Flow flow) {
    List<RecordId> roots = new ArrayList<>();
    for (Hop hop : flow.path()) {
      roots.add(hop.template());
      hop.choices().forEach(seq -> roots.add(hop.template().withSeq(seq)));
    }
    return roots;
  }

  /**
   * The version of a key that was current at a time: by default the latest that the device vouches
   * for.
   */
  public Explanation of(String device, Tuple.Key asked, @Nullable Instant at) {
    return of(device, Spelling.plain(asked), momentOf(device, at), at == null, List.of());
  }

  /** The same for the route that the device took for an address. */
  public Explanation ofRoute(String device, Prefix address, @Nullable Instant at) {
    long time = momentOf(device, at);
    RouteMatch match = RouteMatch.find(marks, device, address, time);
    List<Missing> doubts = match.doubts().stream().map(why -> new Missing(device, why)).toList();
    return match
        .route()
        .map(key -> of(device, key, time, at == null, doubts))
        .orElseGet(() -> explanation(null, List.of(), doubts));
  }

  private long momentOf(String device, @Nullable Instant at) {
    long time = at == null ? marks.now() : Times.of(at);
    Coverage coverage = requireNonNull(marks.including(List.of(device), time).get(device));
    return at == null && coverage.completeThrough() >= marks.now() - Durations.PULL_BACK
        ? Math.min(time, coverage.completeThrough())
        : time;
  }

  private Explanation of(
      String device, Tuple.Key key, long time, boolean present, List<Missing> doubts) {
    Result<StateRecord> result = marks.read(Ancestry.select(new Cause.ByKey(device, key), time));
    Optional<StateRecord> version = last(result, key);
    Optional<Reason> unknown = result.coverage().unseenDuring(time, time);
    if (version.isEmpty() && result.coverage().lives().size() > 1) {
      // It may have been removed before a restart, or have gone with one.
      Result<StateRecord> ever = marks.read(Read.Select.versions(device, key, time));
      version = last(ever, key);
      boolean wentUnseen = version.filter(each -> each.op().adds()).isPresent();
      unknown =
          unknown
              .or(() -> Optional.of(Reason.GAP).filter(_ -> wentUnseen))
              .or(() -> Optional.of(Reason.UNREACHABLE).filter(_ -> !ever.coverage().reachable()));
    }
    List<RecordId> roots = version.map(StateRecord::id).stream().toList();
    if (unknown.isEmpty()
        && (version.isPresent()
            ? mayHaveGoneAgain(version.get(), time)
            : new UnheardTime(marks, ancestry).wasEverUnheard(device, time))) {
      unknown = Optional.of(Reason.GAP);
    }
    List<Missing> missing = new ArrayList<>(doubts);
    unknown.ifPresent(reason -> missing.add(new Missing(device, reason)));
    long due = present ? marks.now() - Durations.PULL_BACK : time;
    Explanation recorded = explanation(null, roots, missing);
    return version.isEmpty()
        ? withLongerKeys(recorded, result.items())
        : withCurrent(recorded, new CurrentReasons(marks, ancestry, time, due).of(version.get()));
  }

  /** The read of a key also finds those that have further fields. Live ones come first. */
  private Explanation withLongerKeys(Explanation none, List<StateRecord> found) {
    List<Explanation.Version> listed =
        found.stream()
            .sorted(Comparator.comparing(record -> record.op().removes()))
            .limit(MOST_LONGER_KEYS)
            .map(
                record ->
                    new Explanation.Version(
                        record.id(),
                        record.tuple().relation(),
                        record.tuple().keyFields(),
                        record.op().adds()))
            .toList();
    return found.isEmpty()
        ? none
        : none.withLongerKeys(new Explanation.LongerKeys(found.size(), listed));
  }

  private boolean mayHaveGoneAgain(StateRecord version, long time) {
    return version.op().removes()
        && ancestry.close(List.of(version.id())).vertices().stream()
            .filter(vertex -> vertex.id().equals(version.id()))
            .anyMatch(
                removal -> new UnheardTime(marks, ancestry).mayHaveBeenRepeated(removal, time));
  }

  private Explanation withCurrent(Explanation recorded, Known<List<RecordId>> reasons) {
    List<Missing> missing = new ArrayList<>(MissingEvidence.missing(reasons.lacks()));
    marks.unreachable().stream()
        .filter(each -> !recorded.missing().contains(each))
        .filter(each -> each.reason() != Reason.EXPIRED)
        .forEach(missing::add);
    if (reasons.value().isEmpty() && missing.isEmpty()) {
      return recorded;
    }
    Explanation current = explanation(null, reasons.value(), missing);
    // Without those reads, nothing shows that the first reason still stands.
    missing.addAll(recorded.missing());
    Explanation first = explanation(null, recorded.roots(), missing);
    return reasons.value().isEmpty() ? first : first.withCurrent(current);
  }

  private static Optional<StateRecord> last(Result<StateRecord> versions, Tuple.Key key) {
    return versions.items().reversed().stream()
        .filter(record -> record.tuple().key().equals(key))
        .findFirst();
  }

  private Explanation explanation(
      PacketList.@Nullable Item packet, List<RecordId> roots, List<Missing> lacking) {
    Proof proof = ancestry.close(roots);
    List<Missing> missing = new ArrayList<>(lacking);
    missing.addAll(proof.missing());
    proof
        .ambiguous()
        .keySet()
        .forEach(id -> missing.add(new Missing(id.device(), Reason.UNRECORDED)));
    if (packet != null) {
      // A template that was dropped under overload is named by the id of its gap.
      proof.vertices().stream()
          .filter(vertex -> vertex.op() == Op.GAP)
          .forEach(gap -> missing.add(new Missing(gap.device(), Reason.GAP)));
    }
    List<String> touched =
        Stream.concat(
                proof.vertices().stream().map(Vertex::device),
                missing.stream().map(Missing::device))
            .toList();
    long due = marks.now() - Durations.PULL_BACK;
    List<String> behind = marks.behind(touched, due).stream().map(Lagging::device).toList();
    List<Lagging> lagging = new Marks(whole).behind(behind, due);
    List<Vertex> vertices = proof.vertices().stream().map(spellings::asStored).toList();
    return packet == null
        ? Explanation.of(missing, lagging, roots, vertices)
        : new Explanation(missing, lagging, packet, roots, vertices, null, null);
  }
}
