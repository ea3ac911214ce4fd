package io.fabricwise.recorder.api;

import io.fabricwise.model.Relations;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.StreamKind;
import io.fabricwise.model.Times;
import io.fabricwise.model.answer.Lagging;
import io.fabricwise.model.api.Status;
import io.fabricwise.model.history.Coverage;
import io.fabricwise.model.history.History;
import io.fabricwise.model.history.KeyFilter;
import io.fabricwise.model.history.Read;
import io.fabricwise.model.history.Reason;
import io.fabricwise.model.history.Result;
import io.fabricwise.model.packet.RackPair;
import io.fabricwise.recorder.query.ClusterHistory;
import io.fabricwise.recorder.store.Origin;
import io.fabricwise.recorder.streams.Streams;
import java.time.Instant;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Builds {@code status} from the same reads that questions use, so that the two agree. */
final class StatusReport {
  /** Every restart leaves one for good. They are shared equally among the devices. */
  private static final int MOST_GAPS_OF_A_KIND = 200_000;

  private StatusReport() {}

  static Status of(Streams streams, ClusterHistory history) {
    Map<String, Integer> damage = new HashMap<>();
    ClusterHistory.Devices devices = history.devices(damage::put);
    List<String> names = devices.names();
    long now = history.now();
    List<Result<Object>> state =
        read(history, names, name -> Read.Select.at(name, Relations.RETIRED, KeyFilter.ALL, now));
    RackPair anyPair = new RackPair(0, 0);
    List<Result<Object>> counts =
        read(history, names, name -> new Read.Traffic(name, anyPair, now, 0));
    List<Result<Object>> packets =
        read(history, names, name -> new Read.Packets(name, anyPair, now, 0, 1));
    Status.Retention retention =
        new Status.Retention(expiredBefore(state), expiredBefore(counts), expiredBefore(packets));
    return new Status(
        devices.complete(),
        Times.instant(now),
        streams.placement().shards().getFirst().size(),
        streams.nodes().stream()
            .map(
                node ->
                    new Status.Node(
                        node.name(),
                        state(node),
                        damage.getOrDefault(node.name(), 0),
                        streams.loads().get(node.name()),
                        streams.waitsOf(node.name())))
            .toList(),
        IntStream.range(0, names.size())
            .mapToObj(
                i ->
                    device(
                        names.get(i),
                        state.get(i),
                        counts.get(i).coverage(),
                        packets.get(i).coverage(),
                        now,
                        Math.max(2, MOST_GAPS_OF_A_KIND / names.size())))
            .toList(),
        retention,
        streams.origin().map(Origin::leastIncarnation).orElse(null));
  }

  static String state(Streams.NodeStatus node) {
    return !node.up() ? "down" : node.hasItsOwn() ? "up" : "catching_up";
  }

  private static List<Result<Object>> read(
      History history, List<String> names, Function<String, Read<?>> read) {
    return history.<Object>read(names.stream().map(read).toList());
  }

  static Status.Device device(
      String name,
      Result<Object> retirement,
      Coverage counts,
      Coverage packets,
      long now,
      int mostGaps) {
    Coverage coverage = retirement.coverage();
    boolean retired =
        retirement.items().stream().map(StateRecord.class::cast).anyMatch(Relations::isRetirement);
    long through = coverage.completeThrough();
    return new Status.Device(
        name,
        through == 0 ? null : Times.instant(through),
        !retired && through < now - Lagging.AFTER_MICROS,
        retired,
        coverage.incarnationAt(Long.MAX_VALUE),
        coverage.lives().stream().mapToLong(Coverage.Life::lastSeq).sum(),
        Stream.of(
                gaps(StreamKind.STATE, coverage, mostGaps),
                gaps(StreamKind.COUNTS, counts, mostGaps),
                gaps(StreamKind.PACKETS, packets, mostGaps))
            .flatMap(gaps -> gaps)
            .filter(_ -> !retired)
            .sorted(Comparator.comparing(Status.Gap::from))
            .toList(),
        !Stream.of(coverage, counts, packets).allMatch(Coverage::reachable));
  }

  /** If there are too many, the oldest are joined into one, which only makes more time unknown. */
  static Stream<Status.Gap> gaps(StreamKind stream, Coverage coverage, int most) {
    List<Coverage.Hole> all =
        coverage.holes().stream().filter(hole -> hole.reason() == Reason.GAP).toList();
    int joined = all.size() > most ? all.size() - most + 1 : 0;
    return Stream.concat(
            all.stream().limit(joined).reduce(StatusReport::hull).stream(),
            all.stream().skip(joined))
        .map(
            hole ->
                new Status.Gap(
                    stream.word(),
                    Times.instant(hole.from()),
                    hole.to() == Long.MAX_VALUE ? null : Times.instant(hole.to())));
  }

  private static Coverage.Hole hull(Coverage.Hole first, Coverage.Hole later) {
    return new Coverage.Hole(first.from(), Math.max(first.to(), later.to()), Reason.GAP);
  }

  private static @Nullable Instant expiredBefore(List<Result<Object>> results) {
    return results.stream()
        .flatMap(result -> result.coverage().holes().stream())
        .filter(Coverage.Hole::isFloor)
        .map(hole -> Times.instant(hole.to()))
        .max(Comparator.naturalOrder())
        .orElse(null);
  }
}
