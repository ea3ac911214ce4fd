package io.fabricwise.diagnosis.lists;

import static io.fabricwise.model.Checks.require;

import io.fabricwise.diagnosis.loss.Scope;
import io.fabricwise.diagnosis.loss.tables.PathHistory;
import io.fabricwise.diagnosis.read.Durations;
import io.fabricwise.diagnosis.read.Known;
import io.fabricwise.diagnosis.read.Lack;
import io.fabricwise.diagnosis.read.Marks;
import io.fabricwise.model.answer.Missing;
import io.fabricwise.model.answer.PacketList;
import io.fabricwise.model.answer.Question;
import io.fabricwise.model.history.Coverage;
import io.fabricwise.model.history.History;
import io.fabricwise.model.history.Read;
import io.fabricwise.model.history.Reason;
import io.fabricwise.model.history.Result;
import io.fabricwise.model.packet.Packet;
import io.fabricwise.rules.forwarding.HeaderSpace;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.Function;

/**
 * Lists a pair's packets, by asking every switch that they could reach for those that ended there.
 */
public final class PacketSearch {
  /** The most packets in one listing. */
  private static final int MAX_PACKETS = 100_000;

  private static final Comparator<Packet> ORDER =
      Comparator.comparingLong(Packet::time)
          .thenComparing(packet -> packet.id().device())
          .thenComparingLong(packet -> packet.id().incarnation())
          .thenComparingLong(packet -> packet.id().block())
          .thenComparingInt(packet -> packet.id().index());

  private PacketSearch() {}

  public static PacketList list(History history, Question question, int limit) {
    require(
        limit >= 1 && limit <= MAX_PACKETS,
        "the limit is 1 to %s packets, not %s",
        MAX_PACKETS,
        limit);
    return Scope.resolve(
        new Marks(history),
        question,
        scope -> scope.settle(span -> list(scope, span, limit), Function.identity()).value(),
        unplaced ->
            new PacketList(
                List.of(unplaced.missing()),
                List.of(),
                unplaced.window(),
                unplaced.racks(),
                false,
                List.of()));
  }

  private static Known<PacketList> list(Scope scope, Scope.Span span, int limit) {
    // A packet can end some time after the tables chose its way.
    Set<String> switches = scope.paths().switches(span.since() - Durations.PULL_BACK, span.until());
    // The store cannot narrow to a port or host, so a narrow question sifts the most that it may
    // read.
    int each = scope.isWholePair() ? limit + 1 : MAX_PACKETS;
    List<Read.Packets> reads =
        switches.stream()
            .map(device -> new Read.Packets(device, scope.pair(), span.since(), span.until(), each))
            .toList();
    List<Result<Packet>> results = scope.history().read(reads);
    List<Packet> packets =
        results.stream()
            .flatMap(result -> result.items().stream())
            .filter(
                packet ->
                    scope.isWholePair()
                        || scope
                            .latest()
                            .headers()
                            .overlaps(HeaderSpace.of(packet.flow().header())))
            .sorted(ORDER)
            .toList();
    List<Packet> listed = packets.subList(Math.max(0, packets.size() - limit), packets.size());

    long from = listed.size() < packets.size() ? listed.getFirst().time() : span.since();
    List<Lack> lacks = new ArrayList<>(scope.paths().lacks(from, span.until()));
    scope
        .paths()
        .during(from, span.until())
        .flatMap(phase -> phase.unmodelled().stream())
        .forEach(place -> lacks.add(Lack.of(place.device(), Reason.UNMODELLED)));
    for (int i = 0; i < reads.size(); i++) {
      String device = reads.get(i).device();
      Coverage coverage = results.get(i).coverage();
      scope
          .paths()
          .unknown(device, coverage, PathHistory.Phase::switches, from, span.until())
          .ifPresent(reason -> lacks.add(Lack.of(device, reason, coverage.completeThrough())));
    }
    List<Missing> missing = Lack.missing(lacks);
    return new Known<>(
        new PacketList(
            missing,
            scope.lagging(switches, missing, span.until()),
            span.window(),
            scope.pair(),
            listed.size() < packets.size()
                || results.stream().anyMatch(result -> result.items().size() == each),
            listed.stream().map(PacketList.Item::of).toList()),
        lacks);
  }
}
