package io.fabricwise.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.fabricwise.model.codec.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What someone on call reads. Rack 0's switch has a cable to each of the others. */
class AnswerWordsTest {
  private static final Instant START = Instant.parse("2026-03-01T10:00:00Z");
  private static final String ANY = "0.0.0.0/0";
  private static final int RACKS = 8;

  private static final List<String> LINES = new ArrayList<>();
  private static final Map<String, Integer> LAST_SEQ = new HashMap<>();
  private static Shell shell;

  @BeforeAll
  static void record(@TempDir Path folder) throws Exception {
    for (int rack = 0; rack < RACKS; rack++) {
      wire(rack);
    }
    deny(100, "insert", 1, Map.of("dst", prefix(0)));
    hold(500, 502, 1, prefix(1));
    hold(100, 400, 2, prefix(0));
    hold(100, 400, 3, prefix(3));
    for (int blip = 0; blip < 11; blip++) {
      hold(500 + 10 * blip, 501 + 10 * blip, 3, prefix(3));
    }
    deny(100, "insert", 4, Map.of("dst", prefix(4), "vrf", "red"));
    Map<String, Object> vip = Map.of("name", "vip", "dst", "10.0.5.9/32");
    add("tor-0", 20, "insert", "rewrite", vip, Map.of("to", "10.0.6.9/32"), line(9));
    deny(100, "insert", 6, Map.of("dst", prefix(6)));
    for (String device : LAST_SEQ.keySet()) {
      LINES.add(
          Json.write(
              Map.of("device", device, "incarnation", 1, "time", at(1000), "op", "progress")));
    }
    shell = new Shell(folder);
    shell.run("cluster", "up", "--nodes", "1").exits(0);
    shell.pipe(String.join("\n", LINES) + "\n", "record", "-").exits(0);
  }

  @AfterAll
  static void stop() throws Exception {
    shell.run("cluster", "down");
  }

  @Test
  void repliesThatAreStillLostComeBeforeALossThatEnded() throws Exception {
    assertThat(why("1"))
        .startsWith("THE WAY BACK IS BROKEN")
        .contains("BROKEN: all of the packets denied by an ACL at tor-1, from 2026-03-01 10:01:40")
        .doesNotContain("it is over");
  }

  @Test
  void repliesThatWereLostAreInTheFirstLine() throws Exception {
    assertThat(why("2"))
        .startsWith("No fault from rack 0 to rack 2, but THE WAY BACK WAS BROKEN")
        .contains("10:01:40.000Z until 2026-03-01 10:06:40");
  }

  @Test
  void aLongOutageIsListedAndWhatIsNotIsCounted() throws Exception {
    assertThat(why("3")).contains("10:01:40.000Z until 2026-03-01 10:06:40", "other outages: 1.");
  }

  @Test
  void aVrfThatWasNotTracedIsNamed() throws Exception {
    assertThat(why("4"))
        .startsWith("No fault in the default VRF")
        .contains("Not traced VRF red, which has entries for these addresses on tor-4");
  }

  @Test
  void aWorkingAddressIsNotOfferedForUndoing() throws Exception {
    assertThat(why("10.0.5.9"))
        .contains("undo any one that is not marked KEEP", "a.conf:9 was added. KEEP")
        .contains("a.conf:106 was added\n");
  }

  @Test
  void withoutTrafficOnlyTheTablesAreVouchedFor() throws Exception {
    assertThat(why("7"))
        .startsWith(
            "No fault: the tables deliver packets from rack 0 to rack 7; no packet was counted.");
  }

  @Test
  void partOfAKeyLeadsToTheWholeKey() throws Exception {
    assertThat(shell.run("explain", "tor-4", "acl", "priority=9", "--at", at(900)).exits(0).out())
        .contains("only part of a key", "tor-4/1/", "vrf=red")
        .doesNotContain("never held");
  }

  @Test
  void anAddressLeadsToItsRoute() throws Exception {
    assertThat(shell.run("explain", "tor-0", "10.0.7.9", "--at", at(900)).exits(0).out())
        .contains("route(dst=10.0.7.0/24");
    assertThat(shell.run("explain", "tor-0", "2001:db8::1", "--at", at(900)).exits(0).out())
        .contains("no route for that address");
    shell.run("explain", "tor-0", "10.0.7").exits(2);
    shell.run("explain", "tor-0", "10.0.7.0/24").exits(2);
  }

  /** W6652. */
  @Test
  void withoutCountsNoPairIsSaidToHaveLostNothing() throws Exception {
    assertThat(shell.run("losses", "--since", at(60), "--until", at(900)).exits(0).out())
        .startsWith("An unknown number of rack pairs lost packets (")
        .contains("rack 0 to rack 6: an unknown number denied by an ACL at tor-6");
  }

  /** W6654. */
  @Test
  void aPostMortemIsSavedThoughNobodyReadsTheAnswer() throws Exception {
    Path html = shell.folder().resolve("post-mortem.html");
    Process why =
        start("why", "0", "6", "--since", at(60), "--until", at(900), "--html", html.toString());
    why.getInputStream().close();
    why.waitFor();
    assertThat(html).content().contains("a.conf:106");
  }

  /** W6914. */
  @Test
  void aWatchThatPrintsKeepsItsStateInTheClusterFolder() throws Exception {
    Process watch = start("watch");
    try {
      await()
          .atMost(Duration.ofMinutes(1))
          .until(() -> Files.exists(shell.clusterPath().resolve("watch-printed.json")));
    } finally {
      watch.destroyForcibly().waitFor();
    }
  }

  /** N6916. */
  @Test
  void aPageThatAlertsCannotLinkToIsRefused() throws Exception {
    for (String page : List.of("fabric.example", "https://fabric.example/#top")) {
      assertThat(shell.run("watch", "--page", page).exits(2).err()).contains("--page");
    }
  }

  private static Process start(String... arguments) throws IOException {
    ProcessBuilder builder =
        new ProcessBuilder(Shell.java(Main.class, arguments)).redirectErrorStream(true);
    builder.environment().put("FABRICWISE_CLUSTER", shell.clusterPath().toString());
    return builder.start();
  }

  private static String why(String dst) throws Exception {
    return shell.run("why", "0", dst, "--since", at(60), "--until", at(900)).exits(0).out();
  }

  private static void wire(int rack) {
    String tor = "tor-" + rack;
    given("inventory", "rack", Map.of("rack", rack, "prefix", prefix(rack)), Map.of("switch", tor));
    given(tor, "attached", Map.of("prefix", prefix(rack)), Map.of());
    route(tor, rack, "local", "");
    if (rack > 0) {
      given(tor, "link", Map.of("peer", "tor-0"), Map.of());
      given("tor-0", "link", Map.of("peer", tor), Map.of());
      route(tor, 0, "next", "tor-0");
      route("tor-0", rack, "next", tor);
    }
  }

  private static void route(String tor, int rack, String action, String via) {
    Map<String, Object> key = Map.of("table", "main", "dst", prefix(rack), "name", "r");
    given(tor, "route", key, Map.of("action", action, "via", via));
  }

  private static void hold(int from, int to, int rack, String dst) {
    deny(from, "insert", rack, Map.of("dst", dst));
    deny(to, "delete", rack, Map.of("dst", dst));
  }

  private static void deny(int second, String op, int rack, Map<String, Object> match) {
    Map<String, Object> key = new HashMap<>(match);
    key.putAll(Map.of("name", "block", "priority", 9, "src", ANY, "port", 0));
    add("tor-" + rack, second, op, "acl", key, Map.of("action", "deny"), line(100 + rack));
  }

  private static void given(
      String device, String relation, Map<String, ?> key, Map<String, ?> value) {
    add(device, 0, "insert", relation, key, value, "inventory");
  }

  private static void add(
      String device,
      int second,
      String op,
      String relation,
      Map<String, ?> key,
      Map<String, ?> value,
      Object source) {
    Map<String, Object> record =
        new HashMap<>(Map.of("device", device, "incarnation", 1, "time", at(second), "op", op));
    record.put("seq", LAST_SEQ.merge(device, 1, Integer::sum));
    record.putAll(Map.of("relation", relation, "key", key, "value", value, "source", source));
    LINES.add(Json.write(record));
  }

  private static Map<String, Object> line(int number) {
    return Map.of("file", "a.conf", "line", number);
  }

  private static String prefix(int rack) {
    return "10.0." + rack + ".0/24";
  }

  private static String at(int second) {
    return START.plusSeconds(second).toString();
  }
}
