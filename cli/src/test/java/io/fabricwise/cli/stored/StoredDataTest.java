package io.fabricwise.cli.stored;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Joiner;
import com.google.common.io.MoreFiles;
import io.fabricwise.agent.Agent;
import io.fabricwise.agent.AgentOptions;
import io.fabricwise.client.Channels;
import io.fabricwise.client.ClusterApi;
import io.fabricwise.client.ClusterFolder;
import io.fabricwise.client.Members;
import io.fabricwise.client.access.Authority;
import io.fabricwise.client.access.Credential;
import io.fabricwise.client.access.Grant;
import io.fabricwise.client.access.Identity;
import io.fabricwise.client.access.Role;
import io.fabricwise.client.local.LocalCluster;
import io.fabricwise.diagnosis.Evidence;
import io.fabricwise.model.BadInputException;
import io.fabricwise.model.ClusterMap;
import io.fabricwise.model.Times;
import io.fabricwise.model.api.Recorded;
import io.fabricwise.model.codec.Json;
import io.fabricwise.model.packet.Counts;
import io.fabricwise.recorder.backup.Restore;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * What each release stored must open in this one. If this fails, mend the code: a released fixture
 * is never written again.
 */
@Timeout(300)
@ParameterizedClass
@MethodSource("releases")
class StoredDataTest {
  @Parameter Path zip;
  @TempDir Path folder;
  private Fixture fixture;
  private LocalCluster running;

  static List<Path> releases() throws IOException {
    return everyOther(0);
  }

  /** All of them in one JVM would take longer than the rest of the tests together. */
  static List<Path> everyOther(int first) throws IOException {
    List<Path> all = MoreFiles.listFiles(Fixture.KEPT).stream().sorted().toList();
    return IntStream.range(0, all.size()).filter(i -> i % 2 == first).mapToObj(all::get).toList();
  }

  @BeforeEach
  void unpack() throws IOException {
    fixture = Fixture.unpack(zip, folder.resolve("fixture"));
  }

  @AfterEach
  void stop() throws Exception {
    if (running != null) {
      running.down();
    }
  }

  @Test
  void itsNodesAnswerAsTheyDidAndGoOnWorking() throws Exception {
    ClusterFolder cluster = withNewPortsAndKeys(ClusterFolder.read(fixture.cluster()));
    start(cluster);
    awaitReady(cluster);

    for (ClusterFolder.Node node : cluster.nodes()) {
      assertReadings(ClusterApi.to(cluster).only(node));
    }
    ClusterApi anyNode = ClusterApi.to(cluster);
    assertThat(anyNode.post("revocations", "{\"serials\": []}".getBytes(UTF_8)).join())
        .asString(UTF_8)
        .contains("5e71a1");
    try (Agent agent = Agent.connect(cluster, new AgentOptions().spool(fixture.spool(), 1 << 20))) {
      await().atMost(Duration.ofSeconds(60)).until(() -> agent.stats().spoolBytes() == 0);
    }
    assertThat(anyNode.explain(Fixture.SPOOLED + "/1/" + Fixture.SPOOLED_RECORDS).join().vertices())
        .hasSize(1);
    assertThat(exportedRecords(anyNode, Fixture.SPOOLED)).hasSize(Fixture.SPOOLED_RECORDS);
    new Members(cluster, _ -> {}).add(cluster.map().members().getLast().inZone("west"));
    for (String node : cluster.names()) {
      // A node that cannot read its store or its Ratis log would start without it.
      assertThat(cluster.dataDir(node).resolve("keeper").resolve(node)).exists();
      assertThat(cluster.logFile(node)).content(UTF_8).doesNotContain("ERROR");
    }
  }

  @Test
  void itsBackupRestores() throws Exception {
    ClusterFolder cluster = LocalCluster.create(folder.resolve("restored"), 1);

    new Restore(fixture.backup(), (_, _) -> {}).into(cluster, cluster.names());

    start(cluster);
    assertReadings(ClusterApi.to(cluster));
    // As repeats.
    assertThatItsExportsAreTaken(ClusterApi.to(cluster));
  }

  @Test
  void itsExportsFillAnEmptyCluster() throws Exception {
    ClusterFolder cluster = LocalCluster.create(folder.resolve("empty"), 1);
    start(cluster);
    ClusterApi node = ClusterApi.to(cluster);

    assertThatItsExportsAreTaken(node);

    for (Fixture.Reading export : wholeExports()) {
      assertThat(exportedRecords(node, export.parameters().get("device")))
          .isNotEmpty()
          .isEqualTo(recordsOf(export.expected()));
    }
  }

  private static List<JsonNode> exportedRecords(ClusterApi node, String device) {
    return recordsOf(Json.tree(node.get("export", Map.of("device", device)).join()));
  }

  private static List<JsonNode> recordsOf(JsonNode export) {
    return export.get("lines").valueStream().filter(line -> line.has("seq")).toList();
  }

  private List<Fixture.Reading> wholeExports() throws IOException {
    return fixture.readings().stream()
        .filter(it -> it.path().equals("export") && it.expected().path("incomplete").isNull())
        .toList();
  }

  private void assertThatItsExportsAreTaken(ClusterApi node) throws IOException {
    assertThat(wholeExports())
        .isNotEmpty()
        .allSatisfy(
            export -> {
              byte[] lines = Joiner.on('\n').join(export.expected().get("lines")).getBytes(UTF_8);
              Recorded.Refusal refusal =
                  await()
                      .atMost(Duration.ofSeconds(60))
                      .until(
                          () -> node.record(lines).join(),
                          it -> it.refusal() == null || it.refusal().bad())
                      .refusal();
              assertThat(refusal).isNull();
            });
  }

  @Test
  void itsEvidenceAndItsCertificatesAreRead() throws IOException {
    byte[] whole = Files.readAllBytes(fixture.evidence());
    // Without its reads, the answer that was saved is shown.
    ObjectNode lacking = (ObjectNode) Json.tree(whole);
    lacking.putObject("state");

    for (byte[] file : List.of(whole, Json.write(lacking).getBytes(UTF_8))) {
      JsonNode answer = Json.MAPPER.valueToTree(Evidence.repeat(file).answer());
      assertThat(answer.get("complete").asBoolean()).isTrue();
      assertThat(answer.get("causes").findValuesAsText("file")).containsExactly("acl.conf");
      assertThat(answer.get("causes").findValuesAsText("line")).containsExactly("12");
    }
    assertThat(withNewPortsAndKeys(ClusterFolder.read(fixture.cluster())).authority().issued())
        .extracting(Identity::grant)
        .filteredOn(new Grant("recorder-0", Role.NODE, List.of())::equals)
        .hasSize(2);
  }

  @Test
  void itHoldsNoKey() throws IOException {
    try (Stream<Path> files = Files.walk(fixture.folder())) {
      assertThat(files.filter(Files::isRegularFile))
          .allSatisfy(
              file ->
                  assertThat(Files.readAllBytes(file)).asString().doesNotContain("PRIVATE KEY"));
    }
  }

  @Test
  void aLaterFormatOfEachIsRefused() throws Exception {
    ClusterFolder cluster = withNewPortsAndKeys(ClusterFolder.read(fixture.cluster()));

    Files.writeString(cluster.dataDir("recorder-0").resolve("FORMAT"), "fabricwise store 99\n");
    running = Fixture.processes(cluster, 0);
    running.start("recorder-0");
    assertThatThrownBy(() -> running.awaitServing("recorder-0"))
        .hasMessageContaining("has format 'fabricwise store 99'");

    Files.writeString(fixture.spool().resolve("000000000009.spool99"), "later");
    assertThatThrownBy(
            () -> Agent.connect(cluster, new AgentOptions().spool(fixture.spool(), 1 << 20)))
        .hasMessageContaining("spool99 has another format");

    assertLaterIsRefused(
        fixture.evidence(),
        "evidence_format",
        () -> Evidence.repeat(Files.readAllBytes(fixture.evidence())));
    assertLaterIsRefused(
        fixture.backup().resolve("backup.json"),
        "format",
        () -> new Restore(fixture.backup(), (_, _) -> {}));
    assertLaterIsRefused(
        cluster.path().resolve("map.json"), "format", () -> ClusterFolder.read(cluster.path()));
    assertLaterIsRefused(cluster.file(), "version", () -> ClusterFolder.read(cluster.path()));
  }

  private static void assertLaterIsRefused(Path file, String field, ThrowingCallable open)
      throws IOException {
    ObjectNode later = (ObjectNode) Json.tree(Files.readAllBytes(file));
    Files.writeString(file, Json.write(later.put(field, 99).put("novelty", true)));
    assertThatThrownBy(open)
        .isInstanceOf(BadInputException.class)
        .hasMessageContaining("has format '99'");
  }

  /** Ten years on, to show that the fixture does not expire. */
  private void start(ClusterFolder cluster) throws Exception {
    running = Fixture.processes(cluster, 3_650 * Times.DAY);
    running.up();
  }

  /** Nodes serve before they keep up with each other, and may then answer "unreachable". T5801. */
  private static void awaitReady(ClusterFolder cluster) {
    HttpClient http = Channels.http(cluster);
    await()
        .atMost(Duration.ofMinutes(2))
        .ignoreExceptionsInstanceOf(IOException.class)
        .untilAsserted(
            () -> {
              for (ClusterFolder.Node node : cluster.nodes()) {
                HttpRequest probe = HttpRequest.newBuilder(node.url().resolve("/ready")).build();
                HttpResponse<String> reply = http.send(probe, HttpResponse.BodyHandlers.ofString());
                assertThat(reply.statusCode())
                    .as("%s: %s", node.name(), reply.body())
                    .isEqualTo(200);
              }
            });
  }

  private static ClusterFolder withNewPortsAndKeys(ClusterFolder old) throws IOException {
    List<ClusterMap.Member> members = new ArrayList<>();
    for (ClusterMap.Member member : old.map().members()) {
      members.add(LocalCluster.another(member.name(), members).inZone(member.zone()));
    }
    ClusterFolder cluster = old.remember(old.map().next(members, old.map().shards()));
    Authority authority = Authority.create(cluster.path().resolve("authority"), old.id(), null);
    Files.writeString(cluster.trustFile(), Credential.pem(authority.certificate()));
    authority
        .issue(new Grant("admin", Role.ADMIN, List.of()), null, Authority.DEFAULT_LIFE)
        .write(cluster.credential());
    for (ClusterMap.Member member : members) {
      cluster.issueTo(member);
    }
    return cluster;
  }

  private void assertReadings(ClusterApi node) throws IOException {
    assertThat(fixture.readings())
        .isNotEmpty()
        .allSatisfy(
            reading -> {
              JsonNode reply = firstAnswer(reading, node);
              assertHolds(
                  "%s%s, missing %s: "
                      .formatted(reading.path(), reading.parameters(), reply.get("missing")),
                  withoutNewOpenings(withoutCutIntervals(reply), reading.expected()),
                  reading.expected());
            });
  }

  /** A node that has stalled for a second sends questions elsewhere until it keeps up again. */
  private static JsonNode firstAnswer(Fixture.Reading reading, ClusterApi node) {
    return await()
        .pollDelay(Duration.ZERO)
        .atMost(Duration.ofSeconds(60))
        .ignoreExceptionsMatching(failure -> failure.toString().contains("is catching up"))
        .until(() -> reading.ask(node), _ -> true);
  }

  /** A reply may have gained fields. */
  private static void assertHolds(String where, JsonNode reply, JsonNode expected) {
    if (expected.isObject()) {
      expected.forEachEntry(
          (name, value) -> assertHolds(where + "/" + name, reply.path(name), value));
    } else if (expected.isArray()) {
      assertThat(reply).as(where).hasSameSizeAs(expected);
      for (int i = 0; i < expected.size(); i++) {
        assertHolds(where + "/" + i, reply.get(i), expected.get(i));
      }
    } else {
      assertThat(reply.toString()).as(where).isEqualTo(expected.toString());
    }
  }

  /** An export has gained the progress line that says when an incarnation began. */
  private static JsonNode withoutNewOpenings(JsonNode reply, JsonNode expected) {
    if (reply.get("lines") instanceof ArrayNode lines) {
      Set<Long> begun = new HashSet<>();
      for (Iterator<JsonNode> each = lines.iterator(); each.hasNext(); ) {
        JsonNode line = each.next();
        if (begun.add(line.path("incarnation").asLong())
            && line.path("op").asText().equals("progress")
            && expected
                .path("lines")
                .valueStream()
                .filter(old -> old.get("incarnation").asLong() == line.get("incarnation").asLong())
                .limit(1)
                .anyMatch(
                    first -> line.get("time").asText().compareTo(first.get("time").asText()) < 0)) {
          each.remove();
        }
      }
    }
    return reply;
  }

  /** The chart of 0.1.0 left out the intervals that the window cut, or ended before they closed. */
  private JsonNode withoutCutIntervals(JsonNode reply) {
    boolean ofFirstRelease = zip.endsWith("0.1.0.zip") || zip.endsWith("285e041.zip");
    if (ofFirstRelease && reply.get("spans") instanceof ArrayNode spans) {
      String since = reply.at("/window/since").asText();
      long end = Times.of(Instant.parse(reply.at("/window/until").asText()));
      String until = Times.format(end - Counts.GRACE_MICROS);
      spans.removeIf(
          span ->
              span.get("from").asText().compareTo(since) < 0
                  || span.get("to").asText().compareTo(until) > 0);
    }
    return reply;
  }
}
