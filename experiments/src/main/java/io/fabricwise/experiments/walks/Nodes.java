package io.fabricwise.experiments.walks;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.groupingBy;

import io.fabricwise.experiments.load.Tape;
import io.fabricwise.model.Placement;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.codec.RecordCodec;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/**
 * Recorders with the product's placement, each a thread that reads the tape. A message between two
 * is held back as by a network. There are no sockets, disks or caches.
 */
final class Nodes implements AutoCloseable {
  private static final long ONE_WAY_MICROS = 250;

  private final Tape tape;
  private final List<String> names;
  private final Map<String, List<String>> holders = new HashMap<>();
  private final Map<String, ScheduledExecutorService> threads = new HashMap<>();

  Nodes(Tape tape, int count) {
    this.tape = tape;
    names = IntStream.range(0, count).mapToObj(i -> "recorder-" + i).toList();
    Placement placement = Placement.evenlyOver(names);
    tape.devices().forEach(device -> holders.put(device, placement.nodesOf(device)));
    names.forEach(name -> threads.put(name, Executors.newSingleThreadScheduledExecutor()));
  }

  List<String> names() {
    return names;
  }

  void send(String from, String to, Runnable message) {
    var _ =
        requireNonNull(threads.get(to))
            .schedule(message, from.equals(to) ? 0 : ONE_WAY_MICROS, TimeUnit.MICROSECONDS);
  }

  /** Each id under the node that {@code asker} would read it from: itself if it can. */
  Map<String, List<RecordId>> route(String asker, Collection<RecordId> ids) {
    return ids.stream()
        .collect(
            groupingBy(id -> holdersOf(id).contains(asker) ? asker : holdersOf(id).getFirst()));
  }

  private List<String> holdersOf(RecordId id) {
    return requireNonNull(holders.get(id.device()));
  }

  /** The records that are not in {@code sent}, and perhaps the ancestors that the node holds. */
  Map<RecordId, StateRecord> read(
      String node, List<RecordId> ids, boolean ancestors, Set<RecordId> sent) {
    Map<RecordId, StateRecord> found = new HashMap<>();
    for (Deque<RecordId> open = new ArrayDeque<>(ids); !open.isEmpty(); ) {
      RecordId id = open.pop();
      if (holdersOf(id).contains(node) && sent.add(id)) {
        // Through the codec, so that a record costs something to send.
        StateRecord record = RecordCodec.decode(id, RecordCodec.encode(tape.get(id)));
        found.put(id, record);
        if (ancestors) {
          open.addAll(Tape.causes(record));
        }
      }
    }
    return found;
  }

  @Override
  public void close() {
    threads.values().forEach(ScheduledExecutorService::shutdownNow);
  }
}
