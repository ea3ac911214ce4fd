package io.fabricwise.recorder.node;

import static io.fabricwise.model.Times.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import com.google.protobuf.ByteString;
import io.fabricwise.diagnosis.lists.Browser;
import io.fabricwise.diagnosis.read.Ancestry;
import io.fabricwise.diagnosis.read.Marks;
import io.fabricwise.model.Cause;
import io.fabricwise.model.Op;
import io.fabricwise.model.Prefix;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.Source;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.StreamId;
import io.fabricwise.model.StreamKind;
import io.fabricwise.model.Times;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.Value;
import io.fabricwise.model.answer.Listing;
import io.fabricwise.model.codec.CountsBlock;
import io.fabricwise.model.codec.PacketBlock;
import io.fabricwise.model.codec.RecordCodec;
import io.fabricwise.model.history.Coverage;
import io.fabricwise.model.history.History;
import io.fabricwise.model.history.KeyFilter;
import io.fabricwise.model.history.Lookup;
import io.fabricwise.model.history.MemoryHistory;
import io.fabricwise.model.history.Read;
import io.fabricwise.model.history.Reason;
import io.fabricwise.model.history.Result;
import io.fabricwise.model.packet.Counts;
import io.fabricwise.model.packet.RackPair;
import io.fabricwise.recorder.query.Queries;
import io.fabricwise.recorder.store.LocalHistory;
import io.fabricwise.recorder.streams.member.StreamNode;
import io.fabricwise.recorder.streams.simulation.Batches;
import io.fabricwise.wire.Batch;
import io.fabricwise.wire.Frame;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Three nodes keep two seconds of everything, while a switch rewrites its entries without pause.
 * One of them misses sweeps, and later comes back with an old disk. Whatever a read finds must be
 * what a history that forgets nothing finds, or be called unknown.
 */
class ReadsDuringSweepsTest {
  private static final String TOR = "tor-0";
  private static final RackPair PAIR = new RackPair(17, 903);
  private static final String AWAY = "recorder-2";
  private static final long AGE = 2 * SECOND;
  private static final int SWEEPS = Integer.getInteger("sweeps", 9);
  private static final List<String> RELATIONS = List.of("route", "route", "applied", "link");

  private final MemoryHistory truth = new MemoryHistory();
  private final Map<StreamKind, Long> lengths = new EnumMap<>(StreamKind.class);
  private final Multiset<String> outcomes = ConcurrentHashMultiset.create();
  private long began;
  private long clock;
  private volatile long recordedThrough;
  private volatile long lastSeq;
  private final Map<String, Reader> readers = new TreeMap<>();
  private final Random changes = new Random(0);

  private record Reader(Queries queries, AtomicBoolean done, Future<?> reading) {}

  @Test
  void everyKindOfReadIsRightOrSaysThatItExpired(@TempDir Path directory) throws Exception {
    String ages = "changes.age = 2s\ncounts.age = 2s\npackets.age = 2s";
    try (SupervisedCluster cluster = new SupervisedCluster(directory, ages);
        ExecutorService threads = Executors.newCachedThreadPool()) {
      cluster.record("recorder-0", oneRack());
      StreamNode writer = cluster.streams("recorder-0");
      began = writer.now();
      clock = began;
      write(writer, changes);
      try {
        cluster.folder.names().forEach(node -> startReading(cluster, node, threads));
        writeThroughSweeps(cluster);

        stopReading(AWAY);
        cluster.stop(AWAY);
        cluster.copyDisk(AWAY, directory.resolve("old-disk"));
        writeThroughSweeps(cluster);
        cluster.start(AWAY);
        startReading(cluster, AWAY, threads);
        writeThroughSweeps(cluster);

        stopReading(AWAY);
        cluster.stop(AWAY);
        cluster.putDiskBack(AWAY, directory.resolve("old-disk"));
        cluster.start(AWAY);
        startReading(cluster, AWAY, threads);
        writeThroughSweeps(cluster);
        // Nine kinds of read, each seen both known and unknown.
        writeUntil(cluster, () -> outcomes.elementSet().size() == 18);
      } finally {
        readers.values().forEach(reader -> reader.done().set(true));
      }
      for (String node : cluster.folder.names()) {
        stopReading(node);
      }

      Read.Select statement =
          Read.Select.at(
              TOR, "applied", KeyFilter.ALL.where("app", Value.of("once")), recordedThrough);
      assertThat(cluster.store("recorder-0").history(() -> 0).read(statement).items())
          .as("a statement that is older than the window and still holds")
          .hasSize(1);
    }
  }

  private void startReading(SupervisedCluster cluster, String node, ExecutorService threads) {
    StreamNode streams = cluster.streams(node);
    // Nobody empties these caches after a sweep, as happens to a node that misses its end.
    Queries own =
        new Queries(
            cluster.store(node).history(streams::now), streams, () -> cluster.folder.asNode(node));
    Random random = new Random(readers.size() + 1);
    AtomicBoolean done = new AtomicBoolean();
    Runnable reading =
        () -> {
          while (!done.get()) {
            if (streams.now() != 0) {
              readSomething(own.history(), random);
            }
            LockSupport.parkNanos(200_000);
          }
        };
    readers.put(node, new Reader(own, done, threads.submit(reading)));
  }

  private void stopReading(String node) throws InterruptedException, ExecutionException {
    Reader reader = readers.remove(node);
    try (Queries _ = reader.queries()) {
      reader.done().set(true);
      reader.reading().get();
    }
  }

  private void writeThroughSweeps(SupervisedCluster cluster) {
    LocalHistory first = cluster.store("recorder-0").history(() -> 0);
    Set<Long> floors = new HashSet<>();
    writeUntil(
        cluster,
        () -> {
          floors.add(first.coverage(TOR, StreamKind.STATE).expiredBefore());
          return floors.size() > SWEEPS / 3;
        });
  }

  private void writeUntil(SupervisedCluster cluster, BooleanSupplier enough) {
    await()
        .atMost(Duration.ofSeconds(15L * SWEEPS))
        .pollInterval(Duration.ofMillis(20))
        .pollInSameThread()
        .until(
            () -> {
              write(cluster.streams("recorder-0"), changes);
              return enough.getAsBoolean()
                  || readers.values().stream().anyMatch(reader -> reader.reading().isDone());
            });
  }

  private void readSomething(History cluster, Random random) {
    long until = Math.max(began, recordedThrough - random.nextLong(3 * AGE));
    long since = Math.max(began, until - random.nextInt(2) * random.nextLong(AGE));
    String relation = RELATIONS.get(random.nextInt(RELATIONS.size()));
    KeyFilter filter =
        switch (random.nextInt(3)) {
          case 0 -> KeyFilter.ALL;
          case 1 -> KeyFilter.ALL.where("dst", destination(random));
          default -> KeyFilter.ALL.overlaps("dst", destination(random).withLength(16));
        };
    Read.Select select = new Read.Select(TOR, relation, filter, since, until);
    switch (random.nextInt(9)) {
      case 8 -> {
        Cause cited =
            new Cause.ByKey(
                TOR, Tuple.of("route", Map.of("dst", destination(random)), Map.of()).key());
        Tuple any = Tuple.of("note", Map.of(), Map.of());
        RecordId id = new RecordId(random.nextBoolean() ? TOR : "app", 1, 1);
        List<StateRecord> citing =
            List.of(new StateRecord(id, until, Op.DERIVE, any, "rule", List.of(cited), null));
        List<Ancestry.Link> found = new Ancestry(cluster).causes(citing).getFirst();
        if (isKnown("citation", found.getFirst() instanceof Ancestry.Link.To)) {
          assertThat(found).isEqualTo(new Ancestry(truth).causes(citing).getFirst());
        }
      }
      case 0 -> check("select", cluster, select);
      case 1 ->
          check("removals", cluster, new Read.Select(TOR, relation, filter, since, until, true));
      case 2 ->
          check(
              "traffic",
              cluster,
              new Read.Traffic(TOR, random.nextBoolean() ? PAIR : RackPair.ANY, since, until));
      case 3 -> check("transit", cluster, new Read.Transit(TOR, 0, since, until));
      case 4 -> check("packets", cluster, new Read.Packets(TOR, PAIR, since, until, 20));
      case 5 -> {
        Listing listing = tuples(cluster, select);
        if (isKnown("tuples", listing.missing().isEmpty())) {
          assertThat(listing)
              .as("%s", select)
              .isEqualTo(
                  tuples(
                      truth,
                      select.during(
                          Times.of(listing.window().since()), Times.of(listing.window().until()))));
        }
      }
      case 6 -> {
        List<RecordId> id = List.of(new RecordId(TOR, 1, 1 + random.nextLong(lastSeq)));
        checkLookup(
            "record", cluster.records(id).get(id.getFirst()), truth.records(id).get(id.getFirst()));
      }
      default ->
          truth
              .read(new Read.Packets(TOR, PAIR, began, until, 1))
              .items()
              .forEach(
                  packet ->
                      checkLookup(
                          "packet", cluster.packet(packet.id()), new Lookup.Found<>(packet)));
    }
  }

  private static Listing tuples(History history, Read.Select of) {
    return new Browser(history)
        .tuples(
            TOR,
            of.relation(),
            of.filter(),
            Times.instant(of.since()),
            Times.instant(of.until()),
            10_000);
  }

  /**
   * As a question reads: the device's coverage first, and a state read judged by the two merged.
   */
  private void check(String kind, History cluster, Read<?> read) {
    Marks question = new Marks(cluster);
    question.including(List.of(TOR), read.until());
    Result<?> result = question.read(read);
    Coverage coverage =
        read instanceof Read.Select
            ? question.including(List.of(TOR), read.until()).get(TOR)
            : result.coverage();
    if (isKnown(
        kind,
        coverage.unknownDuring(read.since(), read.until()).isEmpty()
            && question.unreachable().isEmpty())) {
      assertThat(result.items())
          .as("%s with %s", read, coverage)
          .isEqualTo(truth.read(read).items());
    }
  }

  private void checkLookup(String kind, Lookup<?> found, Lookup<?> wanted) {
    if (isKnown(kind, found instanceof Lookup.Found)) {
      assertThat(found).isEqualTo(wanted);
    } else {
      assertThat(found)
          .isIn(new Lookup.Missing<>(Reason.EXPIRED), new Lookup.Missing<>(Reason.UNREACHABLE));
    }
  }

  private boolean isKnown(String kind, boolean known) {
    outcomes.add(kind + (known ? " known" : " unknown"));
    return known;
  }

  private static String oneRack() {
    Lines lines = new Lines(Times.of(Instant.now()) - Times.MINUTE);
    Tuple rack =
        Tuple.of(
            "rack",
            Map.of("rack", 0, "prefix", Prefix.parse("10.0.0.0/24")),
            Map.of("switch", TOR));
    lines.add("inventory", Op.INSERT, rack, Source.INVENTORY);
    return lines.take();
  }

  /** A few in the rack's block, and many of tenants, whose removed entries are forgotten. */
  private static Prefix destination(Random random) {
    return Prefix.parse(
        random.nextBoolean()
            ? "10.0." + random.nextInt(4) + ".0/24"
            : "100.64." + random.nextInt(256) + ".0/24");
  }

  /** Records a little of each stream, first in the truth. */
  private void write(StreamNode node, Random random) {
    long from = Math.max(clock, node.now());
    clock = from;
    List<ByteString> state = new ArrayList<>();
    if (lastSeq == 0) {
      change(state, Op.INSERT, Tuple.of("link", Map.of("peer", "agg-0"), Map.of()));
      change(
          state, Op.INSERT, Tuple.of("applied", Map.of("app", "once"), Map.of("through", clock)));
    }
    change(state, Op.INSERT, Tuple.of("applied", Map.of("app", "*"), Map.of("through", clock)));
    for (int i = 0; i < 6; i++) {
      Tuple route =
          Tuple.of("route", Map.of("dst", destination(random)), Map.of("via", random.nextInt(3)));
      change(state, random.nextInt(3) == 0 ? Op.DELETE : Op.INSERT, route);
    }
    clock += 100;
    List<Counts.PairRow> pairs =
        List.of(new Counts.PairRow(from, clock, PAIR, null, 1 + random.nextInt(99), null));
    List<Counts.TransitRow> transit =
        List.of(new Counts.TransitRow(from, clock, 0, 1 + random.nextInt(99), 1));
    truth.addCounts(TOR, pairs, transit);
    ByteString packets = Batches.packetBlock(from, 3);
    PacketBlock.read(
            stream(StreamKind.PACKETS),
            lengths.getOrDefault(StreamKind.PACKETS, 0L) + 1,
            packets.toByteArray())
        .forEach(truth::addPacket);

    Frame frame =
        Batches.frame(
            List.of(
                batch(StreamKind.STATE, state),
                batch(
                    StreamKind.COUNTS,
                    List.of(ByteString.copyFrom(new CountsBlock(pairs, transit).encode()))),
                batch(StreamKind.PACKETS, List.of(packets))));
    assertThat(node.append(frame).join().getRefusalsList()).isEmpty();
    lastSeq = lengths.get(StreamKind.STATE);
    recordedThrough = clock++;
  }

  private void change(List<ByteString> state, Op op, Tuple tuple) {
    RecordId id = new RecordId(TOR, 1, lastSeq + state.size() + 1);
    StateRecord record = new StateRecord(id, clock++, op, tuple, "", List.of(), new Source.Clock());
    truth.add(record);
    state.add(ByteString.copyFrom(RecordCodec.encode(record)));
  }

  private Batch batch(StreamKind kind, List<ByteString> entries) {
    truth.mark(stream(kind), began, clock);
    long firstSeq = lengths.merge(kind, (long) entries.size(), Long::sum) - entries.size() + 1;
    return Batches.batch(TOR, firstSeq)
        .setKindValue(kind.ordinal())
        .setBegan(began)
        .addAllEntries(entries)
        .setCompleteThrough(clock)
        .build();
  }

  private static StreamId stream(StreamKind kind) {
    return new StreamId(TOR, 1, kind);
  }
}
