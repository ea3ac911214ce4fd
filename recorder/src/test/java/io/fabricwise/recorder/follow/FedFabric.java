package io.fabricwise.recorder.follow;

import static io.fabricwise.model.Times.SECOND;

import com.google.protobuf.ByteString;
import io.fabricwise.model.Gaps;
import io.fabricwise.model.Op;
import io.fabricwise.model.Prefix;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.Source;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.StreamId;
import io.fabricwise.model.StreamKind;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.codec.RecordCodec;
import io.fabricwise.recorder.store.Mark;
import io.fabricwise.recorder.store.Store;
import io.fabricwise.recorder.store.StreamLog;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;

/** Pairs of racks, each joined by three switches, among enough devices to be indexed. */
final class FedFabric {
  static final List<String> TIERS = List.of("src-", "mid-", "dst-");

  long now = 1000 * SECOND;
  int pairs;

  private final Store store;
  private final Random random;
  private final Map<String, Map<Tuple.Key, Tuple>> held = new LinkedHashMap<>();
  private int lines;

  FedFabric(Store store, Random random) {
    this.store = store;
    this.random = random;
    for (int i = 0; i < FeedLimits.LEAST_INDEXED_DEVICES; i++) {
      insert("idle-" + i, Tuple.of("hello", Map.of(), Map.of()));
    }
    addPair();
    addPair();
  }

  /** Each pair has a /8 of its own, so a new one changes the index's filter. */
  static Prefix rack(int number) {
    return Prefix.parse((10 + number / 2) + ".0." + number + ".0/24");
  }

  /** Makes one change, and lets more time pass than any cached mark is trusted for. */
  void step() {
    now += SECOND;
    int pair = random.nextInt(pairs);
    String device = TIERS.get(random.nextInt(3)) + pair;
    Prefix dst = rack(2 * pair + 1);
    switch (random.nextInt(30)) {
      case 0 -> addPair();
      case 1 -> {
        long incarnation = log(device).id().incarnation() + 1;
        store.create(new StreamId(device, incarnation, StreamKind.STATE), now);
        restate(device);
      }
      case 2, 3 -> {
        write(device, Op.GAP, Gaps.gap(StreamKind.STATE, now - 12 * SECOND, now, "test"));
        restate(device);
      }
      case 4, 5 -> toggle(device, Tuple.of("rewrite", Map.of("name", "all"), Map.of("to", dst)));
      case 6, 7, 8, 9 -> toggle("mid-" + pair, route(dst, "next", "dst-" + pair));
      default ->
          toggle(
              device,
              Tuple.of(
                  "acl",
                  Map.of("name", "a", "priority", 10, "src", Prefix.ANY_V4, "dst", dst, "port", 0),
                  Map.of("action", "deny")));
    }
    markAll();
  }

  /**
   * A switch changes while it is cut off, and then restarts. The result delivers the spool with
   * that change.
   */
  Runnable restartWithASpool() {
    int pair = random.nextInt(pairs);
    String device = "mid-" + pair;
    StreamLog old = log(device);
    now += SECOND;
    toggle(device, route(rack(2 * pair + 1), "next", "dst-" + pair));
    now += SECOND;
    Mark end = new Mark(old.length(), now - 1);
    store.create(new StreamId(device, old.id().incarnation() + 1, StreamKind.STATE), now);
    restate(device);
    markAll();
    return () -> {
      old.mark(end);
      old.confirm(new StreamLog.Confirmed(old.length(), end));
    };
  }

  private void markAll() {
    now += SECOND;
    for (String each : held.keySet()) {
      StreamLog log = log(each);
      log.mark(new Mark(log.length(), now));
      log.confirm(new StreamLog.Confirmed(log.length(), log.mark()));
    }
  }

  private void addPair() {
    int pair = pairs++;
    List<String> path = TIERS.stream().map(tier -> tier + pair).toList();
    lead(path, 2 * pair + 1);
    lead(path.reversed(), 2 * pair);
    // Enough for a copy of the table to be looked into by field.
    for (int i = 0; i < 10; i++) {
      Prefix other = Prefix.parse("192.0.2." + i + "/32");
      insert(
          path.get(1), Tuple.of("rewrite", Map.of("name", "n", "dst", other), Map.of("to", other)));
    }
  }

  private void lead(List<String> path, int rack) {
    Prefix dst = rack(rack);
    String tor = path.getLast();
    insert(
        "inventory", Tuple.of("rack", Map.of("rack", rack, "prefix", dst), Map.of("switch", tor)));
    insert(tor, Tuple.of("attached", Map.of("prefix", dst), Map.of()));
    insert(tor, route(dst, "local", ""));
    for (int i = 0; i + 1 < path.size(); i++) {
      insert(path.get(i), Tuple.of("link", Map.of("peer", path.get(i + 1)), Map.of()));
      insert(path.get(i), route(dst, "next", path.get(i + 1)));
    }
  }

  private static Tuple route(Prefix dst, String action, String via) {
    return Tuple.of(
        "route",
        Map.of("table", "main", "dst", dst, "name", "r"),
        Map.of("action", action, "via", via));
  }

  private void restate(String device) {
    List.copyOf(tuples(device).values()).forEach(tuple -> insert(device, tuple));
    write(device, Op.RESTATED, Gaps.RESTATED);
  }

  private void toggle(String device, Tuple tuple) {
    if (tuples(device).remove(tuple.key()) == null) {
      insert(device, tuple);
    } else {
      write(device, Op.DELETE, tuple);
    }
  }

  private void insert(String device, Tuple tuple) {
    tuples(device).put(tuple.key(), tuple);
    write(device, Op.INSERT, tuple);
  }

  private Map<Tuple.Key, Tuple> tuples(String device) {
    return held.computeIfAbsent(device, _ -> new LinkedHashMap<>());
  }

  private void write(String device, Op op, Tuple tuple) {
    StreamLog log = log(device);
    RecordId id = new RecordId(device, log.id().incarnation(), log.length() + 1);
    Source source = op.changesState() ? new Source.Line("fabric.conf", ++lines, "", "", "") : null;
    StateRecord record = new StateRecord(id, now, op, tuple, "", List.of(), source);
    log.append(List.of(ByteString.copyFrom(RecordCodec.encode(record))));
  }

  private StreamLog log(String device) {
    List<StreamLog> logs = store.streamsOf(device);
    return logs.isEmpty()
        ? store.create(new StreamId(device, 1, StreamKind.STATE), now)
        : logs.getLast();
  }
}
