package io.fabricwise.recorder.node;

import static io.fabricwise.model.Times.DAY;
import static io.fabricwise.model.Times.HOUR;
import static io.fabricwise.model.Times.SECOND;
import static io.fabricwise.recorder.node.SupervisedCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.protobuf.ByteString;
import io.fabricwise.client.ClusterFolder;
import io.fabricwise.client.local.LocalCluster;
import io.fabricwise.model.Cause;
import io.fabricwise.model.Op;
import io.fabricwise.model.Prefix;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.Source;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.StreamKind;
import io.fabricwise.model.Times;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.answer.Explanation;
import io.fabricwise.model.answer.Missing;
import io.fabricwise.model.answer.Question;
import io.fabricwise.model.answer.Vertex;
import io.fabricwise.model.api.Status;
import io.fabricwise.model.codec.CountsBlock;
import io.fabricwise.model.codec.Json;
import io.fabricwise.model.history.Lookup;
import io.fabricwise.model.history.Reason;
import io.fabricwise.model.packet.Counts;
import io.fabricwise.recorder.backup.Backup;
import io.fabricwise.recorder.backup.Restore;
import io.fabricwise.recorder.streams.Clocks;
import io.fabricwise.recorder.streams.simulation.Batches;
import io.fabricwise.wire.Batch;
import io.fabricwise.wire.Kind;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Two racks whose traffic a line has been discarding for a year, amid a year of other changes. */
class RetentionTest {
  private static final String A = "recorder-0";
  private static final String B = "recorder-1";
  private static final String C = "recorder-2";

  @TempDir Path directory;
  private final long now = Times.of(Instant.now());
  private final Lines lines = new Lines(now - 400 * DAY);

  private long afterTheSweep;
  private RecordId guiltyLine;
  private RecordId citedByKey;
  private RecordId guiltyRoute;
  private RecordId staleTemplate;
  private RecordId liveTemplate;
  private RecordId churned;
  private RecordId lastChurned;
  private RecordId citedFromTheWindow;

  @Test
  void aYearOldLineIsStillBlamedWhenItsTimeHasExpired() throws Exception {
    Path backup = directory.resolve("backup");
    try (SupervisedCluster cluster = new SupervisedCluster(directory, "min_stay = 1s")) {
      String firstState = firstState();
      cluster.record(A, firstState);
      cluster.stop(C);
      String year = theYear();
      cluster.record(A, year);
      addTraffic(cluster, now - 300 * DAY);

      awaitSwept(cluster, A);
      awaitSwept(cluster, B);
      eventually()
          .until(
              () ->
                  cluster.status(A).retention().counts() != null
                      && cluster.status(A).retention().packets() != null);
      for (String node : List.of(A, B)) {
        eventually()
            .until(
                () ->
                    cluster
                            .store(node)
                            .history(() -> 0)
                            .coverage("tor-0", StreamKind.STATE)
                            .expiredBefore()
                        > now - 31 * DAY);
      }
      afterTheSweep = Math.max(cluster.streams(A).now(), cluster.streams(B).now());
      lines.time = afterTheSweep;
      cluster.record(A, lines.take());
      assertSwept(cluster, A);

      // One replica was away and one is emptied; then only they are left to acknowledge.
      cluster.startAll();
      cluster.stop(B);
      cluster.wipe(B);
      cluster.startAll();
      awaitSwept(cluster, C);
      cluster.stop(A);
      RecordId next = lines.derive("app", note("next", 0));
      cluster.record(B, lines.take());
      assertSwept(cluster, B);
      assertSwept(cluster, C);
      assertThat(cluster.explain(C, next).complete()).isTrue();

      // Loading the same lines again is harmless, and brings nothing back.
      cluster.record(B, year);
      assertSwept(cluster, B);
      new Backup(cluster.folder, backup, EnumSet.allOf(StreamKind.class), (_, _) -> {}).take();
    }

    // A backup brings along what was kept, and what had expired.
    ClusterFolder single = LocalCluster.create(directory.resolve("restored"), 1);
    new Restore(backup, (_, _) -> {}).into(single, single.names());
    try (SupervisedCluster restored = new SupervisedCluster(single)) {
      assertSwept(restored, A);
      assertThat(restored.status(A).retention().counts()).isNotNull();
    }
  }

  @Test
  void removedEntriesGoUnlessTheyCouldExplainALoss() throws Exception {
    try (SupervisedCluster cluster = new SupervisedCluster(directory, "min_stay = 1s")) {
      String firstState = firstState();
      Tuple nat = Tuple.of("rewrite", Map.of("name", "n", "dst", rack(1)), Map.of("to", to(9)));
      lines.derive("tor-1", nat);
      List<RecordId> ofARack = comeAndGo("tor-0", rack(1));
      List<RecordId> rewrittenTo = comeAndGo("tor-0", to(9));
      List<RecordId> ofAnApp = comeAndGo("app", to(200));
      List<RecordId> citedWhileLive = comeAndGo("tor-0", to(201));
      List<RecordId> citedAsAbsent = comeAndGo("tor-0", to(202));
      List<RecordId> ofATenant = comeAndGo("tor-0", to(203));
      RecordId stillLive = lines.derive("tor-0", entry(to(204)));
      lines.time = now - DAY;
      lines.derive(
          "app",
          note("late", 0),
          citedWhileLive.getFirst(),
          new Cause.ByKey("tor-0", entry(to(202)).key()));
      cluster.record(A, firstState + lines.take());

      for (String node : List.of(A, B, C)) {
        eventually().until(() -> held(cluster, node, ofATenant).isEmpty());
      }

      for (String node : List.of(A, B, C)) {
        for (List<RecordId> kept :
            List.of(ofARack, rewrittenTo, ofAnApp, citedWhileLive, List.of(stillLive))) {
          assertThat(held(cluster, node, kept)).isEqualTo(kept);
        }
        assertThat(held(cluster, node, citedAsAbsent)).containsExactly(citedAsAbsent.getLast());
      }
    }
  }

  @Test
  void aRackThatIsListedAfterTheSweepStillHasItsWithdrawalBlamed() throws Exception {
    try (SupervisedCluster cluster = new SupervisedCluster(directory, "min_stay = 1s")) {
      String firstState = firstState();
      inventory("tor-1", Tuple.of("attached", Map.of("prefix", rack(2)), Map.of()));
      lines.derive("tor-1", route(2, "local", ""));
      installAndWithdraw("tor-0", route(2, "group", "across"), 20);
      recordAndAwaitForgetting(cluster, firstState);

      listRack(2, rack(2));
      cluster.record(A, lines.take());

      assertThat(linesBlamed(cluster, "0", "2")).containsExactly("20");
    }
  }

  @Test
  void aRackThatNeedsAForgottenEntryIsToldThatItExpired() throws Exception {
    Path backup = directory.resolve("backup");
    try (SupervisedCluster cluster = new SupervisedCluster(directory, "min_stay = 1s")) {
      String firstState = firstState();
      Prefix far = Prefix.parse("192.168.2.0/24");
      Prefix fresh = Prefix.parse("172.16.3.0/24");
      for (Prefix prefix : List.of(far, fresh)) {
        inventory("tor-1", Tuple.of("attached", Map.of("prefix", prefix), Map.of()));
        lines.derive("tor-1", route(prefix, "local", ""));
      }
      installAndWithdraw("tor-0", route(far, "group", "across"), 20);
      installAndWithdraw("tor-1", route(0, "group", "across"), 21);
      recordAndAwaitForgetting(cluster, firstState);
      listRack(2, far);
      listRack(3, fresh);
      // A window that ended before the sweep may have been answered differently then.
      lines.time = Times.of(Instant.now());
      cluster.record(A, lines.take());

      cluster.stop(B);
      cluster.wipe(B);
      cluster.startAll();
      cluster.stopAll();
      cluster.startAll();
      for (String node : List.of(A, B, C)) {
        assertThat(expiredFor(cluster, node, "0", "2")).containsExactly("tor-0");
        assertThat(expiredFor(cluster, node, "0", "3")).as("none of its block went").isEmpty();
        assertThat(expiredFor(cluster, node, "1", "0")).as("a rack that was known").isEmpty();
      }
      new Backup(cluster.folder, backup, EnumSet.allOf(StreamKind.class), (_, _) -> {}).take();
    }
    ClusterFolder single = LocalCluster.create(directory.resolve("restored"), 1);
    new Restore(backup, (_, _) -> {}).into(single, single.names());
    try (SupervisedCluster restored = new SupervisedCluster(single)) {
      assertThat(expiredFor(restored, A, "0", "2")).containsExactly("tor-0");
    }
  }

  @Test
  void aRewriteOrARuleThatNeedsAForgottenEntryIsToldThatItExpired() throws Exception {
    try (SupervisedCluster cluster = new SupervisedCluster(directory, "min_stay = 1s")) {
      String firstState = firstState();
      installAndWithdraw("tor-0", route(to(198), "group", "across"), 20);
      installAndWithdraw("tor-1", Tuple.of("tunnel", Map.of("dst", to(192)), Map.of()), 30);
      inventory("tor-1", Tuple.of("steer", Map.of("rack", rack(0), "end", to(192)), Map.of()));
      lines.add("tor-1", Op.UNDERIVE, route(0, "group", "across"), null, line(31));
      recordAndAwaitForgetting(cluster, firstState);

      Tuple nat = Tuple.of("rewrite", Map.of("name", "n", "dst", rack(1)), Map.of("to", to(198)));
      lines.derive("tor-0", nat, line(40));
      declareSteering();
      lines.time += 30 * Times.MINUTE;
      cluster.record(A, lines.take());

      assertThat(expiredFor(cluster, A, "0", "1")).containsExactly("tor-0");
      assertThat(expiredFor(cluster, A, "1", "0")).containsExactly("tor-1");
    }
  }

  private void listRack(int number, Prefix prefix) {
    inventory(
        "inventory",
        Tuple.of("rack", Map.of("rack", number, "prefix", prefix), Map.of("switch", "tor-1")));
    lines.time += 15 * Times.MINUTE;
  }

  /** About the latest minute. */
  private JsonNode why(SupervisedCluster cluster, String node, String src, String dst) {
    Question question =
        Question.of(src, dst)
            .during(Times.instant(lines.time - Times.MINUTE), Times.instant(lines.time));
    return Json.tree(cluster.ask(node).why(question).join());
  }

  /** The devices for which the answer says {@code expired}. */
  private List<String> expiredFor(SupervisedCluster cluster, String node, String src, String dst) {
    JsonNode answer = why(cluster, node, src, dst);
    assertThat(answer.path("loss").isObject()).as("%s", answer).isTrue();
    return answer
        .path("missing")
        .valueStream()
        .filter(missing -> missing.path("reason").asText().equals("expired"))
        .map(missing -> missing.path("device").asText())
        .toList();
  }

  @Test
  void aRemovedPremiseIsStillBlamedWhateverItsAddress() throws Exception {
    try (SupervisedCluster cluster = new SupervisedCluster(directory, "min_stay = 1s")) {
      String firstState = firstState();
      declareSteering();

      installAndWithdraw("tor-1", Tuple.of("tunnel", Map.of("dst", to(192)), Map.of()), 30);
      inventory("tor-1", Tuple.of("steer", Map.of("rack", rack(0), "end", to(192)), Map.of()));
      lines.add("tor-1", Op.UNDERIVE, route(0, "group", "across"), null, line(31));
      recordAndAwaitForgetting(cluster, firstState);

      // The app makes no statements, and never wrote the route that line 30 would give.
      JsonNode answer = why(cluster, A, "1", "0");
      assertThat(answer.path("causes").findValuesAsText("line")).containsExactly("31");
      assertThat(answer.path("possible").findValuesAsText("line")).containsExactly("30");
    }
  }

  private void declareSteering() {
    for (String text :
        List.of(
            "tunnel(dst: prefix).",
            "steer(rack: prefix, end: prefix).",
            "route(table: text, dst: prefix, name: text | action: text, via: text).")) {
      String name = text.substring(0, text.indexOf('('));
      lines.derive(
          "app",
          Tuple.of("declaration", Map.of("relation", name), Map.of("text", "relation " + text)));
    }
    String rule =
        """
          steered: route(@S, "pinned", R, "te", "group", "across") :-
              steer(@S, R, E), tunnel(@S, E).\
          """;
    lines.derive("app", Tuple.of("rule", Map.of("name", "steered"), Map.of("text", rule)));
  }

  private void installAndWithdraw(String device, Tuple entry, int line) {
    lines.time += DAY;
    lines.derive(device, entry, line(line));
    lines.time += DAY;
    lines.add(device, Op.UNDERIVE, entry, null, line(Op.DELETE, line));
    lines.time += DAY;
  }

  private void recordAndAwaitForgetting(SupervisedCluster cluster, String firstState)
      throws Exception {
    List<List<RecordId>> ofTenants =
        List.of(comeAndGo("tor-0", to(203)), comeAndGo("tor-1", to(203)));
    lines.time = now - HOUR;
    cluster.record(A, firstState + lines.take());
    for (String node : List.of(A, B, C)) {
      for (List<RecordId> ofATenant : ofTenants) {
        eventually().until(() -> held(cluster, node, ofATenant).isEmpty());
      }
    }
  }

  private List<String> linesBlamed(SupervisedCluster cluster, String src, String dst) {
    return why(cluster, A, src, dst).path("causes").findValuesAsText("line");
  }

  private List<RecordId> comeAndGo(String device, Prefix dst) {
    return List.of(
        lines.derive(device, entry(dst)), lines.add(device, Op.UNDERIVE, entry(dst), null));
  }

  private static Tuple entry(Prefix dst) {
    return Tuple.of(
        "route",
        Map.of("table", "pinned", "dst", dst, "name", "t"),
        Map.of("action", "discard", "via", ""));
  }

  private static Prefix to(int network) {
    return Prefix.parse(network + ".0.0.1/32");
  }

  private static List<RecordId> held(SupervisedCluster cluster, String node, List<RecordId> ids) {
    Map<RecordId, Lookup<StateRecord>> found = cluster.store(node).history(() -> 0).records(ids);
    return ids.stream()
        .filter(id -> !found.get(id).equals(new Lookup.Missing<StateRecord>(Reason.EXPIRED)))
        .toList();
  }

  @Test
  void anUnreachableShardPostponesTheSweep() throws Exception {
    try (SupervisedCluster cluster = new SupervisedCluster(directory, "min_stay = 5s")) {
      cluster.record(A, firstState() + theYear());
      addTraffic(cluster, now - 300 * DAY);
      cluster.stop(B);
      cluster.stop(C);

      eventually().until(() -> floor(cluster, StreamKind.COUNTS) > 0);
      eventually().during(Duration.ofSeconds(3)).until(() -> floor(cluster, StreamKind.STATE) == 0);

      cluster.startAll();
      eventually().until(() -> floor(cluster, StreamKind.STATE) > 0);
    }
  }

  @Test
  void neitherBackdatingNorAClockThatJumpsMakesAnythingExpireEarly() throws Exception {
    String shortAges = "changes.age = 1h\ncounts.age = 1h\npackets.age = 16s";
    try (SupervisedCluster cluster = new SupervisedCluster(directory, shortAges)) {
      cluster.stopAll();
      cluster.clocks = ahead(365 * DAY);
      cluster.startAll();
      long loadedAt = System.nanoTime();
      cluster.record(A, firstState() + theYear());
      addTraffic(cluster, now - HOUR);

      eventually().until(() -> cluster.status(A).retention().packets() != null);

      assertThat(System.nanoTime() - loadedAt).isGreaterThan(16_000_000_000L);
      Status.Retention retention = cluster.status(A).retention();
      assertThat(retention.changes()).isNull();
      assertThat(retention.counts()).isNull();
      assertThat(cluster.store(A).expiry().cutoffs(Long.MAX_VALUE, HOUR, false).get("app"))
          .isLessThan(now - 399 * DAY);
    }
  }

  private static Clocks ahead(long micros) {
    return new Clocks() {
      @Override
      public long monotonic() {
        return Clocks.SYSTEM.monotonic();
      }

      @Override
      public long wall() {
        return Clocks.SYSTEM.wall() + micros;
      }
    };
  }

  private static long floor(SupervisedCluster cluster, StreamKind kind) {
    String device = kind == StreamKind.STATE ? "app" : "probe";
    return cluster.store(A).history(() -> 0).coverage(device, kind).expiredBefore();
  }

  private void awaitSwept(SupervisedCluster cluster, String node) {
    for (String device : List.of("app", "tor-0")) {
      eventually()
          .until(
              () ->
                  cluster
                          .store(node)
                          .history(() -> 0)
                          .coverage(device, StreamKind.STATE)
                          .expiredBefore()
                      > now - 31 * DAY);
    }
    eventually().until(() -> !cluster.explain(node, lastChurned).complete());
  }

  private void assertSwept(SupervisedCluster cluster, String node) {
    // Before the sweep, this window was answered with the flow as it had worked a year ago.
    JsonNode changed = why(cluster, node, now - 2 * HOUR, now - HOUR);
    assertThat(changed.path("missing").findValuesAsText("reason"))
        .as("%s", changed)
        .containsOnly("expired");
    assertThat(changed.path("causes").findValuesAsText("line")).containsExactly("7");

    JsonNode recent = why(cluster, node, afterTheSweep - HOUR, afterTheSweep);
    assertThat(recent.path("complete").asBoolean()).as("%s", recent).isTrue();
    assertThat(recent.path("verdict").asText()).isEqualTo("cause");
    assertThat(recent.path("causes").findValuesAsText("line")).containsExactly("7");

    JsonNode expired = why(cluster, node, now - 200 * DAY, now - 199 * DAY);
    assertThat(expired.path("complete").asBoolean()).isFalse();
    assertThat(expired.path("missing").findValuesAsText("reason")).containsOnly("expired");

    Explanation route = cluster.explain(node, guiltyRoute);
    assertThat(route.complete()).isTrue();
    assertThat(route.vertices()).extracting(Vertex::id).contains(guiltyLine, citedByKey);
    assertThat(cluster.explain(node, liveTemplate).complete()).isTrue();
    assertThat(cluster.explain(node, citedFromTheWindow).complete()).isTrue();
    assertThat(cluster.explain(node, churned).missing())
        .containsExactly(new Missing("app", Reason.EXPIRED));
    assertThat(cluster.explain(node, staleTemplate).missing())
        .containsExactly(new Missing("tor-0", Reason.EXPIRED));

    assertThat(cluster.status(node).retention().changes()).isBefore(Times.instant(now - 29 * DAY));
    JsonNode export = Json.tree(cluster.ask(node).get("export", Map.of("device", "app")).join());
    assertThat(export.path("incomplete").asText()).isEqualTo("expired");
    assertThat(export.path("lines").size()).isBetween(3, 30);
  }

  private static JsonNode why(SupervisedCluster cluster, String node, long since, long until) {
    return Json.tree(
        cluster
            .ask(node)
            .why(Question.of("0", "1").during(Times.instant(since), Times.instant(until)))
            .join());
  }

  private String firstState() {
    inventory(
        "inventory", Tuple.of("controller", Map.of("device", "app"), Map.of("app", "routing")));
    lines.add(
        "app",
        Op.INSERT,
        Tuple.of("deploy", Map.of("app", "routing"), Map.of("version", "1.0")),
        new Source.Deploy("routing", "1.0"));
    for (int rack = 0; rack < 2; rack++) {
      String tor = "tor-" + rack;
      String other = "tor-" + (1 - rack);
      RecordId announced = line(rack + 1);
      inventory(
          "inventory",
          Tuple.of("rack", Map.of("rack", rack, "prefix", rack(rack)), Map.of("switch", tor)));
      inventory(tor, Tuple.of("attached", Map.of("prefix", rack(rack)), Map.of()));
      inventory(tor, Tuple.of("link", Map.of("peer", other), Map.of()));
      lines.derive(
          tor, Tuple.of("member", Map.of("group", "across", "next", other), Map.of()), announced);
      lines.derive(tor, route(rack, "local", ""), announced);
      lines.derive(tor, route(1 - rack, "group", "across"), announced);
    }
    return lines.take();
  }

  /** The route's ancestors are replaced many times over, so only their descendant keeps them. */
  private String theYear() {
    lines.time = now - 365 * DAY;
    guiltyLine = line(7);
    citedByKey = lines.derive("app", note("policy", -1), guiltyLine);
    // Not the key that is decided again below: the route would then have had to follow.
    RecordId decision =
        lines.derive("app", note("verdict", -1), new Cause.ByKey("app", note("policy", 0).key()));
    guiltyRoute = lines.derive("tor-0", route(1, "discard", ""), decision);
    Tuple hop = Tuple.of("hop", Map.of(), Map.of("outcome", "discard"));
    liveTemplate = lines.add("tor-0", Op.TEMPLATE, hop, null, guiltyRoute);
    RecordId early = null;
    for (int i = 0; i < 700; i++) {
      lines.time += 10 * HOUR;
      RecordId policy = lines.derive("app", note("policy", i));
      RecordId entry =
          lines.derive("tor-0", note("entry", i), lines.derive("app", note("decision", i), policy));
      RecordId template = lines.add("tor-0", Op.TEMPLATE, hop, null, entry);
      if (i == 100) {
        churned = policy;
        staleTemplate = template;
      } else if (i == 200) {
        early = entry;
      } else if (i == 690) {
        lastChurned = policy;
      }
    }
    lines.time = now - DAY;
    citedFromTheWindow = lines.derive("tor-1", note("late", 0), early);
    lines.time = now - 60 * SECOND;
    return lines.take();
  }

  private static void addTraffic(SupervisedCluster cluster, long time) {
    long second = time / SECOND * SECOND;
    List<Counts.TransitRow> rows = List.of(new Counts.TransitRow(second, second + SECOND, 0, 5, 5));
    List<Batch> batches =
        List.of(
            Batches.batch(
                    "probe", 1, ByteString.copyFrom(new CountsBlock(List.of(), rows).encode()))
                .setKind(Kind.KIND_COUNTS)
                .setBegan(second)
                .build(),
            Batches.batch("probe", 1, Batches.packetBlock(second, 100))
                .setKind(Kind.KIND_PACKETS)
                .setBegan(second)
                .build());
    assertThat(cluster.streams(A).append(Batches.frame(batches)).join().getRefusalsList())
        .isEmpty();
  }

  private void inventory(String device, Tuple tuple) {
    lines.add(device, Op.INSERT, tuple, Source.INVENTORY);
  }

  private RecordId line(int number) {
    return line(Op.INSERT, number);
  }

  private RecordId line(Op op, int number) {
    return lines.add(
        "config",
        op,
        Tuple.of("line", Map.of("line", number), Map.of()),
        new Source.Line("net.conf", number, op + "-" + number, "ops", "line " + number));
  }

  private static Prefix rack(int rack) {
    return Prefix.parse("10.0." + rack + ".0/24");
  }

  private static Tuple route(int rack, String action, String via) {
    return route(rack(rack), action, via);
  }

  private static Tuple route(Prefix dst, String action, String via) {
    return Tuple.of(
        "route",
        Map.of("table", "main", "dst", dst, "name", "r"),
        Map.of("action", action, "via", via));
  }

  private static Tuple note(String name, int value) {
    return Tuple.of("note", Map.of("name", name), Map.of("value", value));
  }
}
