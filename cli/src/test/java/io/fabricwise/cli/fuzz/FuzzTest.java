package io.fabricwise.cli.fuzz;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import com.fasterxml.jackson.databind.JsonNode;
import io.fabricwise.cli.text.AnswerText;
import io.fabricwise.diagnosis.Diagnoser;
import io.fabricwise.diagnosis.Evidence;
import io.fabricwise.fuzz.FuzzSuite;
import io.fabricwise.fuzz.Target;
import io.fabricwise.model.Prefix;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.Source;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.StreamId;
import io.fabricwise.model.StreamKind;
import io.fabricwise.model.Times;
import io.fabricwise.model.answer.Question;
import io.fabricwise.model.api.QuestionParameters;
import io.fabricwise.model.codec.CountsBlock;
import io.fabricwise.model.codec.Json;
import io.fabricwise.model.codec.PacketBlock;
import io.fabricwise.model.codec.PacketBlockWriter;
import io.fabricwise.model.codec.PairSeries;
import io.fabricwise.model.codec.RecordCodec;
import io.fabricwise.model.codec.RecordJson;
import io.fabricwise.model.history.MemoryHistory;
import io.fabricwise.model.packet.Counts;
import io.fabricwise.model.packet.Flow;
import io.fabricwise.model.packet.Header;
import io.fabricwise.model.packet.Hop;
import io.fabricwise.model.packet.Outcome;
import io.fabricwise.model.packet.RackPair;
import io.fabricwise.model.packet.Train;
import io.fabricwise.recorder.store.block.CommonSkeletons;
import io.fabricwise.recorder.store.block.StateBlock;
import io.fabricwise.recorder.store.block.StateBlockWriter;
import io.fabricwise.rules.lang.Program;
import io.fabricwise.simulator.control.config.ConfigSyntax;
import io.fabricwise.simulator.scenario.ScenarioReader;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.CRC32C;

/** What devices and users hand in. */
class FuzzTest extends FuzzSuite {
  @Override
  protected List<Target> targets() {
    return List.of(
        Target.of("json-line", FuzzTest::jsonLine, FuzzTest::jsonLineSeeds),
        Target.of("record", FuzzTest::record, FuzzTest::recordSeeds),
        Target.of("packet-block", FuzzTest::packetBlock, FuzzTest::packetBlockSeeds),
        Target.of("counts-block", FuzzTest::countsBlock, FuzzTest::countsBlockSeeds),
        Target.of(
            "pair-series",
            FuzzTest::pairSeries,
            () -> List.of(new PairSeries.Writer().write(countsBlockSeeds()))),
        Target.of("rules", FuzzTest::rules, FuzzTest::rulesSeeds),
        Target.of("config-line", FuzzTest::configLine, FuzzTest::configLineSeeds),
        Target.of("scenario", FuzzTest::scenario, FuzzTest::scenarioSeeds).slow(),
        Target.of("question", FuzzTest::question, FuzzTest::questionSeeds).slow(),
        Target.of("evidence", FuzzTest::evidence, FuzzTest::evidenceSeeds).slow(),
        Target.of("history", FuzzTest::history, FuzzTest::historySeeds).slow());
  }

  private static void jsonLine(byte[] input) {
    JsonNode line = Json.tree(input);
    if (RecordJson.isProgress(line)) {
      RecordJson.progress(line);
      RecordJson.afterSeq(line);
      return;
    }
    StateRecord record = RecordJson.record(line);
    StateRecord stored = RecordCodec.decode(record.id(), RecordCodec.encode(record));
    assertThat(stored).isEqualTo(record);
    assertThatCode(
            () -> assertThat(RecordJson.record(Json.parse(Json.write(stored)))).isEqualTo(record))
        .doesNotThrowAnyException();
  }

  private static List<byte[]> jsonLineSeeds() {
    return Histories.oneOfEachRelation().map(Json::write).map(FuzzTest::bytes).toList();
  }

  /** Whatever is accepted must also come back unchanged from a sealed block. */
  private static void record(byte[] input) {
    var _ = RecordCodec.check(input);
    assertThatCode(
            () ->
                assertThat(RecordCodec.encode(RecordCodec.decode(new RecordId("d", 1, 1), input)))
                    .isEqualTo(input))
        .doesNotThrowAnyException();
    CommonSkeletons common = new CommonSkeletons(List.of(), (_, _) -> {});
    StateBlockWriter writer = new StateBlockWriter(common);
    writer.add(input, 0, input.length);
    writer.add(input, 0, input.length);
    assertThatCode(
            () -> assertThat(new StateBlock(1, writer.finish(), common).row(2)).isEqualTo(input))
        .doesNotThrowAnyException();
  }

  private static List<byte[]> recordSeeds() {
    return Histories.oneOfEachRelation().map(RecordCodec::encode).toList();
  }

  private static void packetBlock(byte[] input) {
    PacketBlock.read(new StreamId("d", 1, StreamKind.PACKETS), 1, withChecksum(input));
  }

  private static List<byte[]> packetBlockSeeds() {
    PacketBlockWriter writer = new PacketBlockWriter();
    flows()
        .forEach(
            flow ->
                writer.add(
                    flow, new Train().add(1_000, 1500, 7).add(1_012, 66, 8).add(9_000, 700, 11)));
    return Stream.of(writer.seal()).toList();
  }

  private static void countsBlock(byte[] input) {
    CountsBlock.decode(withChecksum(input));
  }

  private static List<byte[]> countsBlockSeeds() {
    List<Counts.PairRow> rows =
        flows()
            .map(
                flow ->
                    new Counts.PairRow(
                        0,
                        Times.SECOND,
                        flow.pair(),
                        flow.outcome(),
                        9,
                        new Counts.Witness(5, flow)))
            .toList();
    return Stream.of(
            new CountsBlock(rows, List.of(new Counts.TransitRow(0, Times.SECOND, 3, 10, 9)))
                .encode())
        .toList();
  }

  private static void pairSeries(byte[] input) {
    PairSeries.rows(input, new RackPair(0, 2));
  }

  private static void rules(byte[] input) {
    Program.parse("fuzzed.rules", text(input));
  }

  private static List<byte[]> rulesSeeds() throws IOException {
    return Stream.of(
            Files.readAllBytes(
                Path.of(
                    "../rules/src/main/resources/io/fabricwise/rules/forwarding/standard.rules")),
            bytes(
                """
          relation a(k: int | v: text). relation b(k: int | n: int). output c(p: prefix).
          r: b(@"x", K, count<V>) :- a(@"x", K, V), not a(@"x", K + 1, _), V != "q".
          s: c(@S, P) :- a(@"x", _, S), P in halves(2001:db8::/32).
          """))
        .toList();
  }

  private static void configLine(byte[] input) {
    ConfigSyntax.parse("acl", "acl.conf", 1, text(input));
  }

  private static List<byte[]> configLineSeeds() {
    return Histories.oneOfEachRelation()
        .map(StateRecord::source)
        .filter(Source.Line.class::isInstance)
        .map(line -> bytes(((Source.Line) line).text()))
        .toList();
  }

  private static void scenario(byte[] input) {
    ScenarioReader.parse("fuzzed.yaml", text(input));
  }

  private static List<byte[]> scenarioSeeds() throws IOException {
    return Stream.of(
            Files.readAllBytes(Path.of("../scenarios/small.yaml")),
            Files.readAllBytes(Path.of("../scenarios/tallgrass.yaml")))
        .toList();
  }

  private static void question(byte[] input) {
    Iterator<String> values = text(input).lines().iterator();
    Map<String, String> given = new TreeMap<>();
    new TreeSet<>(QuestionParameters.NAMES)
        .forEach(name -> given.put(name, values.hasNext() ? values.next() : ""));
    given.values().removeIf(String::isEmpty);
    new Diagnoser().why(Histories.WHOLE, QuestionParameters.read(given, Histories.WHOLE.now()));
  }

  private static List<byte[]> questionSeeds() {
    return Stream.of(
            bytes(
                "rack-2\n10.0.2.7\n443\ntcp\n1h30m\n10.0.0.1\n10.0.0.0/25\n2999-01-01T00:00:00+05:30\n2.5s\n3\n1"),
            bytes("3\n\n\n\n\n1"))
        .toList();
  }

  private static void evidence(byte[] input) {
    AnswerText.of(Evidence.repeat(input).answer(), true);
  }

  private static List<byte[]> evidenceSeeds() {
    return Stream.of(Evidence.gather(Histories.WHOLE, Question.of("0", "2"))).toList();
  }

  /** Records that are each well formed, but make no sense together. */
  private static void history(byte[] input) {
    MemoryHistory history = Histories.spoiled(input);
    Diagnoser diagnoser = new Diagnoser();
    for (Question question :
        List.of(Question.of("0", "2"), Question.of("1", "3"), Question.of("3", "0"))) {
      Json.write(diagnoser.why(history, question));
    }
  }

  private static List<byte[]> historySeeds() {
    Random random = new Random(1);
    return IntStream.range(0, 8)
        .mapToObj(
            _ -> {
              byte[] edits = new byte[60];
              random.nextBytes(edits);
              return edits;
            })
        .toList();
  }

  private static Stream<Flow> flows() {
    return Stream.of("10.0.0.1", "10.0.1.9", "2001:db8::1")
        .map(Prefix::parse)
        .map(
            address ->
                new Flow(
                    new RackPair(address.v4Address() >>> 8 & 3, 2),
                    new Header(address, address, 6, 40_000, 443),
                    List.of(
                        new Hop(new RecordId("tor-0", 1, 7), List.of(3L, 4L)),
                        new Hop(new RecordId("edge", 2, 900), List.of())),
                    address.v6() ? Outcome.NO_ROUTE : Outcome.DELIVERED));
  }

  /** A sender can always make the checksum right, so the decoder must not rely on it. */
  private static byte[] withChecksum(byte[] input) {
    byte[] block = Arrays.copyOf(input, Math.max(input.length, 6));
    CRC32C crc = new CRC32C();
    crc.update(block, 0, 2);
    crc.update(block, 6, block.length - 6);
    return ByteBuffer.wrap(block).putInt(2, (int) crc.getValue()).array();
  }

  private static byte[] bytes(String text) {
    return text.getBytes(UTF_8);
  }

  private static String text(byte[] bytes) {
    return new String(bytes, UTF_8);
  }
}
