package io.fabricwise.diagnosis;

import static io.fabricwise.model.Checks.require;
import static java.util.Objects.requireNonNull;

import io.fabricwise.diagnosis.blame.Blame;
import io.fabricwise.diagnosis.proof.Ancestry;
import io.fabricwise.diagnosis.proof.Proof;
import io.fabricwise.diagnosis.spell.Marks;
import io.fabricwise.diagnosis.trace.CauseFinder;
import io.fabricwise.model.Cause;
import io.fabricwise.model.Op;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.Times;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.answer.Answer;
import io.fabricwise.model.answer.Explanation;
import io.fabricwise.model.answer.Lagging;
import io.fabricwise.model.answer.Missing;
import io.fabricwise.model.answer.PacketList;
import io.fabricwise.model.answer.Question;
import io.fabricwise.model.answer.Vertex;
import io.fabricwise.model.history.Coverage;
import io.fabricwise.model.history.History;
import io.fabricwise.model.history.Lookup;
import io.fabricwise.model.history.Reason;
import io.fabricwise.model.history.Result;
import io.fabricwise.model.packet.Flow;
import io.fabricwise.model.packet.Hop;
import io.fabricwise.model.packet.Packet;
import io.fabricwise.model.packet.PacketId;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Answers questions over a history. One instance serves many threads, and may cache what is
 * immutable, so keep it to one history. Bad input throws {@link BadInputException}.
 */
public final class Diagnoser {
  /** The most packets in one listing. */
  public static final int MAX_PACKETS = 100_000;

  private final CauseFinder finder;

  public Diagnoser() {
    this(new Blame());
  }

  Diagnoser(CauseFinder finder) {
    this.finder = finder;
  }

  public Answer why(History history, Question question) {
    Marks marks = new Marks(history);
    return Scope.resolve(
        marks,
        question,
        scope -> new Inquiry(marks, finder, question, scope).answer(),
        Inquiry::unplaced);
  }

  /** The latest {@code limit} of the packets that a question is about. */
  public PacketList packets(History history, Question question, int limit) {
    require(
        limit >= 1 && limit <= MAX_PACKETS,
        "the limit is 1 to %s packets, not %s",
        MAX_PACKETS,
        limit);
    Marks marks = new Marks(history);
    return Scope.resolve(
        marks, question, scope -> PacketSearch.list(marks, scope, limit), PacketSearch::unplaced);
  }

  /** A record, or a packet with its whole tree rebuilt from its hops' templates. */
  public Explanation explain(History history, String id) {
    Marks marks = new Marks(history);
    Optional<PacketId> packetId = PacketId.tryParse(id);
    if (packetId.isEmpty()) {
      return explanation(marks, null, List.of(RecordId.parse(id)), List.of());
    }
    return switch (marks.packet(packetId.get())) {
      case Lookup.Found<Packet>(Packet packet) ->
          explanation(marks, PacketList.Item.of(packet), roots(packet.flow()), List.of());
      case Lookup.Missing<Packet>(Reason reason) ->
          explanation(
              marks, null, List.of(), List.of(new Missing(packetId.get().device(), reason)));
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
  public Explanation explain(History history, String device, Tuple.Key key, @Nullable Instant at) {
    Marks marks = new Marks(history);
    long time = at == null ? marks.now() : Math.min(marks.now(), Times.of(at));
    Coverage coverage = requireNonNull(marks.including(List.of(device), time).get(device));
    if (coverage.completeThrough() >= marks.now() - Lagging.AFTER_MICROS) {
      time = Math.min(time, coverage.completeThrough());
    }
    Result<StateRecord> result = marks.read(Ancestry.select(new Cause.ByKey(device, key), time));
    return explanation(
        marks,
        null,
        result.items().stream()
            .filter(record -> record.tuple().key().equals(key))
            .map(StateRecord::id)
            .toList(),
        result
            .coverage()
            .unknownDuring(time, time)
            .map(reason -> new Missing(device, reason))
            .stream()
            .toList());
  }

  private static Explanation explanation(
      Marks history,
      PacketList.@Nullable Item packet,
      List<RecordId> roots,
      List<Missing> lacking) {
    Proof proof = new Ancestry(history).close(roots);
    List<Missing> missing = new ArrayList<>(lacking);
    missing.addAll(proof.missing());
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
    List<Lagging> lagging = history.behind(touched, history.now() - Lagging.AFTER_MICROS);
    return packet == null
        ? Explanation.of(missing, lagging, roots, proof.vertices())
        : new Explanation(missing, lagging, packet, roots, proof.vertices());
  }
}
