package io.fabricwise.agent;

import static io.fabricwise.agent.Samples.entry;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fabricwise.model.BadInputException;
import io.fabricwise.model.Cause;
import io.fabricwise.model.Prefix;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.Source;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.StreamKind;
import io.fabricwise.model.Times;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.Value;
import io.fabricwise.model.codec.BlockHeader;
import io.fabricwise.model.codec.CountsBlock;
import io.fabricwise.model.codec.Json;
import io.fabricwise.model.codec.RecordCodec;
import io.fabricwise.model.codec.RecordJson;
import io.fabricwise.model.packet.Counts;
import io.fabricwise.model.packet.Flow;
import io.fabricwise.model.packet.Hop;
import io.fabricwise.model.packet.Outcome;
import io.fabricwise.model.packet.RackPair;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;

/** Whatever a call accepts, the recorders accept and every reader can read. */
class AcceptanceTest {
  private static final List<String> TEXTS =
      List.of(
          "",
          "a",
          "a/b",
          "10.0.0.0/8",
          "10.0.0.1/8",
          "::/0",
          "\uD83D",
          "\uDE00a",
          "\uD83D\uDE00",
          "\n",
          "?");
  private static final List<String> JSONS =
      List.of(
          "0.25",
          "1.0E-4",
          "1.2345678E7",
          "1e0",
          "1.5e2",
          "-0.0",
          "5",
          "true",
          "null",
          "\"::/0\"",
          "[1, 2e0]",
          "{\"b\":1,\"a\":2}",
          "{\"a\":\"\\ud800\"}",
          "{\"a\":1,\"a\":2}",
          "NaN",
          "",
          "1 2",
          "1.2345678901234567890123e22",
          "{\"a\":".repeat(16) + "1" + "}".repeat(16));

  private final FakeCluster cluster = new FakeCluster(17);
  private final Agent agent = cluster.instantAgent(new AgentOptions());
  private final Device device = agent.device("app");
  private final Random random = new Random(17);

  @Test
  void aRecordIsRefusedAtTheCallOrSurvivesTheWireAndJson() {
    int accepted = 0;
    for (int i = 0; i < 5000; i++) {
      try {
        recordAnything();
        accepted++;
      } catch (BadInputException refusedAtOnce) {
        assertThat(device.lastSeq()).isEqualTo(accepted);
      }
    }

    assertThat(agent.flush(Duration.ZERO)).isTrue();
    assertThat(accepted).isBetween(500, 4500);
    assertThat(cluster.history.export("app"))
        .hasSize(accepted)
        .allSatisfy(
            record -> {
              RecordCodec.checkNew(RecordCodec.encode(record));
              assertThat(Json.read(Json.write(record).getBytes(UTF_8), StateRecord.class))
                  .isEqualTo(record);
            });
  }

  @Test
  void aValueIsSavedInItsOneFormHoweverItIsSpelt() {
    Value spelt =
        Value.of(
            List.of(
                new Value.Text("10.0.0.0/8"),
                new Value.Json("{\"b\":1, \"a\":2}"),
                new Value.Json("1.2345678E7")));
    device.insert(Tuple.of("r", Map.of(), Map.of("v", spelt)), null);

    assertThat(agent.flush(Duration.ZERO)).isTrue();
    assertThat(cluster.history.export("app").get(0).tuple().get(0))
        .isEqualTo(RecordJson.value(Json.parse("[\"10.0.0.0/8\", {\"a\":2,\"b\":1}, 12345678]")))
        .isEqualTo(
            RecordJson.value(Json.parse("[\"10.0.0.0/8\", {\"a\":2,\"b\":1}, 1.2345678E7]")));
  }

  @Test
  void whatTheRecordersWouldRefuseThrowsAtTheCall() {
    assertRefused(() -> device.insert(Tuple.of("r", Map.of("half", "\uD83D"), Map.of()), null));
    assertRefused(() -> agent.device("half\uD83D"));
    assertRefused(
        () -> device.insert(Tuple.of("member", Map.of("group", "g"), Map.of("next", "n")), null));
    for (int i = 0; i < RecordCodec.MAX_RELATIONS - 1; i++) {
      device.insert(Tuple.of("vrf_" + i, Map.of(), Map.of()), null);
    }
    device.insert(entry(1, 1), null);
    assertRefused(() -> device.insert(Tuple.of("one_more", Map.of(), Map.of()), null));

    device.insert(entry(2, 2), null);
    assertThat(agent.flush(Duration.ZERO)).isTrue();
  }

  @Test
  void anAggregateOverAWholeFabricKeepsAllItsCauses() {
    List<RecordId> causes =
        IntStream.rangeClosed(1, 6000).mapToObj(i -> new RecordId("inventory", 1, i)).toList();

    RecordId id = device.derive(entry(1, 6000), "census", causes);

    assertThat(agent.flush(Duration.ZERO)).isTrue();
    List<StateRecord> saved = cluster.history.export("app");
    assertThat(saved.get((int) id.seq() - 1).causes())
        .flatMap(
            cause ->
                cause instanceof RecordId bundle && bundle.device().equals("app")
                    ? saved.get((int) bundle.seq() - 1).causes()
                    : List.of(cause))
        .isEqualTo(causes);
  }

  @Test
  void aBadFlowOrTimeCostsOnlyItsOwnPackets() {
    Flow good = Samples.flow(Outcome.DELIVERED);
    long now = agent.now();
    long nanos = 1000 * now;
    device.ended(now, good, Samples.train(now, 1));
    for (Hop hop :
        List.of(
            new Hop(new RecordId("a/b", 1, 1), List.of()),
            new Hop(new RecordId("tor-1", 1, 1), List.of(0L)))) {
      Flow bad = new Flow(good.pair(), good.header(), List.of(hop), good.outcome());
      assertRefused(() -> device.ended(now, bad, Samples.train(now, 1)));
    }
    assertRefused(() -> device.ended(now, good, Samples.train(nanos, 1)));
    assertRefused(() -> device.ended(nanos, good, Samples.train(now, 1)));
    assertRefused(() -> device.sent(nanos, Samples.PAIR, 1));
    assertRefused(
        () -> device.addCounts(List.of(), List.of(new Counts.TransitRow(now, nanos, 0, 1, 1))));
    device.ended(now, good, Samples.train(now, 1));
    cluster.run(3 * Times.SECOND);

    assertThat(Samples.packets(cluster.history, "app").items()).hasSize(2);
  }

  @Test
  void theLowestWatermarkHoldsTheMarksBack() {
    Agent waiting = cluster.agent(new AgentOptions().countsWatermark(() -> Long.MIN_VALUE));
    long before = cluster.now();
    cluster.open(waiting, "tor-1");
    cluster.run(4 * Times.SECOND);

    assertThat(cluster.history.coverage("tor-1", StreamKind.PACKETS).completeThrough())
        .isLessThan(before);
  }

  @Test
  void longNamesEndABlockWellShortOfItsLimit() {
    List<Counts.PairRow> rows = new ArrayList<>();
    for (int i = 0; i < 16_000; i++) {
      RackPair pair = new RackPair(i, 1);
      List<Hop> path = Stream.generate(this::hopWithALongName).limit(2).toList();
      Flow flow = new Flow(pair, Samples.flow(Outcome.DELIVERED).header(), path, Outcome.DELIVERED);
      rows.add(new Counts.PairRow(1, 2, pair, flow.outcome(), 1, new Counts.Witness(1, flow)));
    }

    assertThat(new CountsBlock(rows, List.of()).encodeAll())
        .allMatch(block -> block.length < BlockHeader.MAX_BLOCK_BYTES / 4);
  }

  private Hop hopWithALongName() {
    int[] letters = random.ints(250, 0x4e00, 0x9000).toArray();
    return new Hop(new RecordId(new String(letters, 0, letters.length), 1, 1), List.of());
  }

  private void recordAnything() {
    Tuple tuple = Tuple.of("r" + text(), Map.of("k", value(0)), Map.of(name(), value(0)));
    switch (random.nextInt(4)) {
      case 0 ->
          device.insert(tuple, new Source.Line(text(), random.nextInt(3) - 1, "", "", text()));
      case 1 -> device.insert(tuple, new Source.Event(text(), List.of(text()), text()));
      case 2 -> device.derive(tuple, text(), List.of(new Cause.ByKey(text(), tuple.key())));
      default -> device.derive(tuple, "", List.of(new RecordId(text(), 1, Long.MAX_VALUE)));
    }
  }

  private Value value(int depth) {
    return switch (random.nextInt(5)) {
      case 0 -> new Value.Text(text());
      case 1 -> new Value.Json(JSONS.get(random.nextInt(JSONS.size())));
      case 2 -> Prefix.parse("2001:db8::/32");
      case 3 -> Value.of(random.nextLong());
      default -> {
        Value nested = depth > 0 ? Value.of(true) : value(1);
        for (int i = random.nextInt(19); i > 0; i--) {
          nested = Value.of(List.of(nested));
        }
        yield nested;
      }
    };
  }

  private String name() {
    return random.nextInt(500) == 0 ? "n".repeat(60_000) : text();
  }

  private String text() {
    return TEXTS.get(random.nextInt(TEXTS.size()));
  }

  private static void assertRefused(ThrowingCallable call) {
    assertThatThrownBy(call).isInstanceOf(BadInputException.class);
  }
}
