package io.fabricwise.recorder.upkeep;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Verify;
import com.google.common.collect.Iterables;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.fabricwise.diagnosis.answer.Explanations;
import io.fabricwise.diagnosis.lists.Browser;
import io.fabricwise.diagnosis.read.CitedVersions;
import io.fabricwise.model.Cause;
import io.fabricwise.model.Expired;
import io.fabricwise.model.Op;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.StreamId;
import io.fabricwise.model.StreamKind;
import io.fabricwise.model.Times;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.answer.Explanation;
import io.fabricwise.model.answer.Listing;
import io.fabricwise.model.answer.Vertex;
import io.fabricwise.model.api.ExportPage;
import io.fabricwise.model.codec.Json;
import io.fabricwise.model.codec.RecordJson;
import io.fabricwise.model.history.ForwardingHistory;
import io.fabricwise.model.history.History;
import io.fabricwise.model.history.KeyFilter;
import io.fabricwise.model.history.Lookup;
import io.fabricwise.model.history.Read;
import io.fabricwise.model.history.Result;
import io.fabricwise.recorder.api.bulk.Exporter;
import io.fabricwise.recorder.query.ClusterHistory;
import io.fabricwise.recorder.store.Allowance;
import io.fabricwise.recorder.store.Store;
import io.fabricwise.recorder.store.StreamLog;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * No sweep changes a complete answer. For other seeds: {@code -Dsweeps.first=N -Dsweeps.seeds=N}.
 */
@Timeout(value = 15, unit = TimeUnit.MINUTES)
class SweptAnswersTest {
  private static final long START = 99 * Times.DAY;
  private static final long END = START + RandomCitations.LENGTH;

  @TempDir Path folder;
  private SweepRig swept;
  private final Map<String, Long> lengths = new HashMap<>();

  @BeforeEach
  void start() throws IOException {
    swept = new SweepRig(folder, "swept");
  }

  @AfterEach
  void stop() throws IOException {
    swept.close();
  }

  @Test
  void aRouteThatWasRemovedInAnotherSpellingStaysRemoved() throws Exception {
    add("spine", 0, Op.DERIVE, route("10.0.2.1/24", "isp-0"));
    for (int turn = 1; turn <= 100; turn++) {
      add("spine", 10 * turn, Op.DERIVE, route("10.0.2.0/24", "isp-" + turn % 2));
    }
    add("spine", 1_100, Op.UNDERIVE, route("10.0.2.0/24", "isp-0"));

    markAndSweep();

    assertThat(routes(swept, "spine").missing()).isEmpty();
    assertThat(routes(swept, "spine").records()).isEmpty();
    assertThat(keptOf("spine")).isEqualTo(4);
  }

  @ParameterizedTest
  @CsvSource({
    "10.0.3.1/32, 10.0.3.1/32, 10.0.3.1",
    "2001:DB8:0::/32, 2001:db8::/32, 2001:DB8:0::/32"
  })
  void aCauseStaysHoweverItIsSpelled(String first, String later, String cited) throws Exception {
    for (int turn = 0; turn < 5; turn++) {
      add("border", 100 * turn, Op.DERIVE, route(turn == 0 ? first : later, "isp-" + turn));
    }
    Cause cause = new Cause.ByKey("border", route(cited, "").key());
    RecordId entry = add("leaf", 150, Op.DERIVE, route(cited, "border"), cause);

    markAndSweep();

    assertCause(entry, new RecordId("border", 1, 2));
  }

  @ParameterizedTest
  @CsvSource({"0.7, mirror", "-0.2, permit"})
  void aCauseStaysThoughTheClocksPointToAnotherEdit(double lag, String next) throws Exception {
    String dst = "10.0.2.0/24";
    Cause cause = new Cause.ByKey("app", route(dst, "").key());
    add("app", 1, Op.DERIVE, route(dst, "permit"));
    add("tor", 2, Op.DERIVE, route(dst, "permit"), cause);
    RecordId edit = add("app", 100, Op.DERIVE, route(dst, "deny"));
    add("app", 100.5, Op.DERIVE, route(dst, next));
    RecordId entry = add("tor", 100 + lag, Op.DERIVE, route(dst, "deny"), cause);
    if (lag > 0) {
      add("tor", 100.5 + lag, Op.DERIVE, route(dst, next), cause);
    }
    add("audit", 110, Op.DERIVE, route(dst, "seen"), entry);
    for (int turn = 2; turn < 6; turn++) {
      add("app", 100 * turn, Op.DERIVE, route(dst, "isp-" + turn));
      add("tor", 100 * turn + 1, Op.DERIVE, route(dst, "isp-" + turn), cause);
    }

    markAndSweep();

    assertCause(entry, edit);
  }

  @Test
  void aLateCitationIsInDoubtIfTheKeyLostAllItsEarlierEdits() throws Exception {
    String dst = "10.0.2.0/24";
    add("app", 100, Op.DERIVE, route(dst, "deny"));
    add("app", 100.5, Op.DERIVE, route(dst, "mirror"));
    add("app", 200, Op.DERIVE, route(dst, "permit"));
    markAndSweep();

    Cause cause = new Cause.ByKey("app", route(dst, "").key());
    RecordId entry = add("tor", 100.7, Op.DERIVE, route(dst, "deny"), cause);

    assertThat(explain(swept, entry).complete()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLongChainOfCausesIsKeptInAFewCalls(boolean byKey) throws Exception {
    RecordId last = add("app", 0, Op.DERIVE, route("10.0.2.0/24", "isp-0"));
    for (int turn = 1; turn < 1_000; turn++) {
      Tuple route = route("10.0.2.0/24", "isp-" + turn);
      last = add("app", turn, Op.DERIVE, route, byKey ? new Cause.ByKey("app", route.key()) : last);
    }
    AtomicInteger calls = new AtomicInteger();
    swept.node("swept").onItsCalls = (_, _) -> calls.incrementAndGet();

    markAndSweep();

    assertThat(keptOf("app")).isEqualTo(1_000);
    assertThat(calls).hasValueLessThan(50);
  }

  @Test
  void aKeyThatWasNeverEditedStaysClearThoughItsEntryWasWrittenTwice() throws Exception {
    Tuple line = route("10.0.2.0/24", "isp-0");
    RecordId only = add("app", 0, Op.DERIVE, line);
    for (int turn = 1; turn < 5; turn++) {
      add("app", 100 * turn, Op.DERIVE, route("10.0.3.0/24", "isp-" + turn));
    }
    for (int weight = 1; weight <= 2; weight++) {
      Tuple entry = Tuple.of("entry", Map.of(), Map.of("via", "isp-0", "weight", weight));
      add("tor", 0.05 * weight, Op.DERIVE, entry, new Cause.ByKey("app", line.key()));
    }

    markAndSweep();

    assertCause(new RecordId("tor", 1, 1), only);
    assertCause(new RecordId("tor", 1, 2), only);
  }

  @Test
  void ofABusyKeyTheMarkReadsOnlyAFewVersionsForEachCitation() {
    for (int turn = 0; turn < 4_000; turn++) {
      add("app", turn / 500.0, Op.DERIVE, route("10.0.2.0/24", "isp-" + turn));
    }
    Tuple entry = route("10.0.2.0/24", "app");
    Cause.ByKey cause = new Cause.ByKey("app", entry.key());
    var citing =
        new StateRecord(
            new RecordId("tor", 1, 1),
            START + 2_001_000,
            Op.DERIVE,
            entry,
            "r",
            List.of(cause),
            null);
    AtomicInteger versionsRead = new AtomicInteger();
    History counting =
        new ForwardingHistory<History>(historyOf(swept)) {
          @Override
          public <T> List<Result<T>> read(List<? extends Read<? extends T>> reads) {
            List<Result<T>> results = history.read(reads);
            results.forEach(result -> versionsRead.addAndGet(result.items().size()));
            return results;
          }
        };

    CitedVersions cited = CitedVersions.of(counting, List.of(Map.entry(cause, citing)));

    assertThat(cited.causes()).containsExactly(new RecordId("app", 1, 1_001));
    assertThat(versionsRead).hasValueLessThan(300);
  }

  @Test
  void aCitationWhoseReadsDoNotFitIntoMemoryKeepsItsCauseAndHoldsUpNoSweep() {
    Tuple route = route("10.0.2.0/24", "isp-0");
    add("app", 0, Op.DERIVE, route);
    RecordId cause = add("app", 10, Op.DERIVE, route("10.0.2.1/24", "isp-1"));
    for (int n = 0; n < 5_000; n++) {
      add("app", 20, Op.DERIVE, Tuple.of("route", Map.of("dst", "10.0.2.0/24", "n", n), Map.of()));
    }
    RecordId last = add("app", 100, Op.DERIVE, route);
    RecordSet citing = new RecordSet();
    citing.add(add("tor", 50, Op.DERIVE, route, new Cause.ByKey("app", route.key())));
    var atRisk = Map.of("app", new Call.Causes.Risk(END, Map.of(1L, last.seq())));
    var call = new Call.Causes(citing, true, false, new RecordSet(), atRisk, Destinations.ANY);

    Object reply =
        Allowance.current()
            .part(32 << 10)
            .whileCurrent(() -> assertDoesNotThrow(() -> swept.node("swept").member.answer(call)));

    assertThat(((Call.Causes.Reply) reply).causes().seqs(cause.stream()).toArray())
        .containsExactly(cause.seq());
  }

  @Test
  @ExpectedToFail(value = "L70", withExceptions = AssertionError.class)
  void aCopyResolvesACitationFromFarBeforeItsExportsFirstExpiredLine() throws Exception {
    Tuple cited = route("10.0.2.0/24", "isp-0");
    add("app", 0, Op.DERIVE, cited);
    RecordId entry = add("tor", 10, Op.DERIVE, cited, new Cause.ByKey("app", cited.key()));
    for (int n = 0; n < 70_000; n++) {
      add("app", 1, Op.DERIVE, Tuple.of("note", Map.of("n", n), Map.of()));
    }
    for (int turn = 1; turn < 5; turn++) {
      add("app", 100 * turn, Op.DERIVE, route("10.0.2.0/24", "isp-" + turn));
    }
    markAndSweep();
    Verify.verify(explain(swept, entry).complete());

    try (SweepRig copy = new SweepRig(folder, "copy")) {
      lengths.keySet().forEach(device -> export(device, copy));

      assertThat(explain(copy, entry).missing()).isEmpty();
    }
  }

  @Test
  void twoEntriesThatFlapAndCiteEachOtherStillExpire() throws Exception {
    Tuple.Key key = route("10.0.2.0/24", "").key();
    for (int turn = 0; turn < 1_000; turn++) {
      Tuple route = route("10.0.2.0/24", "isp-" + turn);
      String first = turn % 2 == 0 ? "left" : "right";
      add(first, turn, Op.DERIVE, route);
      add(
          turn % 2 == 0 ? "right" : "left",
          turn + 0.1,
          Op.DERIVE,
          route,
          new Cause.ByKey(first, key));
    }

    markAndSweep();

    assertThat(keptOf("left") + keptOf("right")).isLessThan(20);
  }

  @Test
  void completeAnswersAreThoseOfAnUnsweptCopyAlsoAfterARestoreOrAnExport() throws Exception {
    long first = Long.getLong("sweeps.first", 1);
    compareCopies(LongStream.range(first, first + Long.getLong("sweeps.seeds", 12)));
  }

  @Test
  void alsoNearARestartOrAKeyThatIsHeldInTwoSpellings() throws Exception {
    compareCopies(
        LongStream.of(100_030, 100_034, 100_044, 100_046, 100_083, 100_101, 100_129, 100_209));
  }

  private void compareCopies(LongStream seeds) throws Exception {
    List<RandomCitations> stories =
        seeds.mapToObj(seed -> new RandomCitations(seed, START)).toList();
    try (SweepRig whole = new SweepRig(folder, "whole");
        SweepRig restored = new SweepRig(folder, "restored");
        SweepRig exported = new SweepRig(folder, "exported")) {
      for (RandomCitations story : stories) {
        story.records.values().forEach(records -> load(whole, records));
        Stream.of(story.app, story.tor).forEach(device -> load(swept, story.records.get(device)));
      }
      for (int third = 1; third <= 3; third++) {
        swept.now = START + third * (RandomCitations.LENGTH - 2 * Times.MINUTE) / 3 + SweepRig.AGE;
        swept.sweep();
      }
      swept.now = whole.now;
      List<String> faults = new ArrayList<>();
      for (RandomCitations story : stories) {
        load(swept, story.records.get(story.lateTor));
        for (String device : story.records.keySet()) {
          restore(device, restored);
          export(device, exported);
        }
        for (SweepRig copy : List.of(swept, restored, exported)) {
          compare(story, whole, copy, faults);
        }
        checkCausesStay(story, whole, faults);
      }
      assertThat(faults).isEmpty();
      assertThat(stories.stream().flatMap(story -> story.records.get(story.app).stream()))
          .anyMatch(record -> !isKept(record.id()));
    }
  }

  private void compare(RandomCitations story, SweepRig whole, SweepRig copy, List<String> faults) {
    String name = copy.nodes.firstEntry().getKey();
    Listing routes = routes(copy, story.app);
    if (!routes.records().equals(routes(whole, story.app).records())) {
      faults.add("%s has other routes of %s".formatted(name, story.app));
    }
    for (StateRecord entry :
        Iterables.concat(story.records.get(story.tor), story.records.get(story.lateTor))) {
      Explanation found = explain(copy, entry.id());
      if (found.complete()) {
        Explanation truth = explain(whole, entry.id());
        boolean same = truth.complete() && ids(found).equals(ids(truth));
        if (!same) {
          faults.add(
              "%s gives %s, not %s %s".formatted(name, ids(found), ids(truth), truth.missing()));
        }
      }
    }
  }

  private void checkCausesStay(RandomCitations story, SweepRig whole, List<String> faults) {
    Map<Tuple.Key, RecordId> last = new LinkedHashMap<>();
    story.records.get(story.tor).forEach(entry -> last.put(entry.tuple().key(), entry.id()));
    for (RecordId entry : last.values()) {
      Explanation truth = explain(whole, entry);
      if (truth.complete() && !ids(truth).stream().allMatch(this::isKept)) {
        faults.add("some of %s were swept".formatted(ids(truth)));
      }
    }
  }

  private static void load(SweepRig rig, List<StateRecord> records) {
    for (int i = 0; i < records.size(); i++) {
      rig.record(records.get(i));
      boolean isLast = i + 1 == records.size();
      if (isLast || records.get(i + 1).id().seq() == 1) {
        rig.mark(records.get(i).id().stream(), isLast ? END : records.get(i + 1).time() - 1);
      }
    }
  }

  /** A backup holds the entries as they are stored. */
  private void restore(String device, SweepRig into) {
    Store store = into.up().getFirst().disk.store;
    for (StreamLog source : swept.node("swept").disk.store.streamsOf(device)) {
      StreamLog log = store.create(source.id(), source.began());
      log.append(source.read(1, source.length(), Integer.MAX_VALUE).entries());
      log.mark(source.mark());
      log.confirm(source.confirmed());
    }
    store.sweptCopies().beginComparing(device).run();
  }

  private void export(String device, SweepRig into) {
    List<JsonNode> lines = new ArrayList<>();
    for (RecordId from = new RecordId(device, 1, 1); from != null; ) {
      ExportPage page = Exporter.page(historyOf(swept), from, true, null);
      lines.addAll(page.lines());
      from = page.next();
    }
    for (JsonNode written : lines) {
      JsonNode line = Json.tree(Json.write(written).getBytes(UTF_8));
      if (Expired.isLine(line)) {
        Expired.fromJson(line).records().forEach(into::record);
      } else if (line.path("op").asText().equals("progress")) {
        StreamId stream = new StreamId(device, line.get("incarnation").asLong(), StreamKind.STATE);
        into.mark(stream, Times.parse(line.get("time").asText()));
      } else {
        into.record(RecordJson.record(line));
      }
    }
  }

  @CanIgnoreReturnValue
  private RecordId add(String device, double second, Op op, Tuple tuple, Cause... causes) {
    RecordId id = new RecordId(device, 1, lengths.merge(device, 1L, Long::sum));
    long time = START + (long) (second * Times.SECOND);
    swept.record(new StateRecord(id, time, op, tuple, "r", List.of(causes), null));
    return id;
  }

  private static Tuple route(String dst, String via) {
    return Tuple.of("route", Map.of("dst", dst), Map.of("via", via));
  }

  /** Twice, since the second sweep sees only what the first has left. */
  private void markAndSweep() throws Exception {
    lengths.keySet().forEach(device -> swept.mark(new StreamId(device, 1, StreamKind.STATE), END));
    swept.sweep();
    swept.sweep();
  }

  private long keptOf(String device) {
    return LongStream.rangeClosed(1, lengths.get(device))
        .filter(seq -> isKept(new RecordId(device, 1, seq)))
        .count();
  }

  private boolean isKept(RecordId id) {
    return historyOf(swept).records(List.of(id)).get(id) instanceof Lookup.Found;
  }

  private void assertCause(RecordId entry, RecordId cause) {
    assertThat(explain(swept, entry).missing()).isEmpty();
    assertThat(ids(explain(swept, entry))).containsExactlyInAnyOrder(entry, cause);
  }

  private static ClusterHistory historyOf(SweepRig rig) {
    return rig.up().getFirst().history;
  }

  private static Explanation explain(SweepRig rig, RecordId id) {
    return new Explanations(historyOf(rig), historyOf(rig)).of(id.toString());
  }

  private static List<RecordId> ids(Explanation explanation) {
    return explanation.vertices().stream().map(Vertex::id).toList();
  }

  private static Listing routes(SweepRig rig, String device) {
    return new Browser(historyOf(rig))
        .tuples(device, "route", KeyFilter.ALL, null, Times.instant(END), 100);
  }
}
