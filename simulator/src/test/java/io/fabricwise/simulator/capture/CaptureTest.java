package io.fabricwise.simulator.capture;

import static io.fabricwise.simulator.capture.Captures.frame;
import static java.nio.ByteOrder.BIG_ENDIAN;
import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import io.fabricwise.diagnosis.Diagnoser;
import io.fabricwise.model.Prefix;
import io.fabricwise.model.Times;
import io.fabricwise.model.answer.Answer;
import io.fabricwise.model.answer.Loss;
import io.fabricwise.model.answer.PacketList.Item;
import io.fabricwise.model.packet.Header;
import io.fabricwise.model.packet.Outcome;
import io.fabricwise.simulator.capture.Captures.Frame;
import io.fabricwise.simulator.run.VirtualRun;
import io.fabricwise.simulator.scenario.ScenarioException;
import io.fabricwise.simulator.scenario.ScenarioReader;
import io.fabricwise.simulator.scenario.Span;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CaptureTest {
  private static final List<Frame> FRAMES =
      List.of(
          frame(0, "10.0.1.5", "10.0.6.9", 6, 443, 77),
          new Frame(5, new byte[42]),
          frame(1_000_123, "2001:db8:1::1", "2001:db8:2::2", 17, 53, 0),
          frame(1_500_000, "10.0.1.5", "10.0.6.9", 1, 0, 78));

  @TempDir Path folder;

  static List<byte[]> everyFormat() {
    return List.of(
        Captures.pcap(BIG_ENDIAN, FRAMES),
        Captures.pcap(LITTLE_ENDIAN, FRAMES),
        Captures.pcapng(BIG_ENDIAN, 6, FRAMES),
        Captures.pcapng(BIG_ENDIAN, 2, FRAMES),
        Captures.pcapng(LITTLE_ENDIAN, 6, FRAMES));
  }

  static List<Capture.Packet> read(byte[] file) throws IOException {
    List<Capture.Packet> packets = new ArrayList<>();
    try (Capture capture = new Capture(new ByteArrayInputStream(file))) {
      for (var next = capture.next(); next.isPresent(); next = capture.next()) {
        packets.add(next.get());
      }
    }
    return packets;
  }

  @Test
  void everyFormatGivesTheSamePacketsAndMayStopInsideOne() throws IOException {
    for (byte[] file : everyFormat()) {
      List<Capture.Packet> packets = read(file);

      assertThat(packets)
          .extracting(packet -> packet.micros() - 1_800_000_000_000_000L)
          .containsExactly(0L, 1_000_123L, 1_500_000L);
      assertThat(packets.get(1).ip().header())
          .isEqualTo(
              new Header(
                  Prefix.parse("2001:db8:1::1"), Prefix.parse("2001:db8:2::2"), 17, 40_000, 53));
      assertThat(read(Arrays.copyOf(file, file.length - 9))).isEqualTo(packets.subList(0, 2));
    }
  }

  @Test
  void aDamagedLengthIsNotTakenForTheEndOfTheFile() {
    byte[] pcap = Captures.pcap(BIG_ENDIAN, FRAMES);
    pcap[24 + 9] |= 0x10;
    byte[] pcapng = Captures.pcapng(BIG_ENDIAN, 6, FRAMES);
    pcapng[Captures.pcapng(BIG_ENDIAN, 6, FRAMES.subList(0, 1)).length + 5] |= 0x10;

    assertThatThrownBy(() -> read(pcap)).hasMessageContaining("damaged");
    assertThatThrownBy(() -> read(pcapng)).hasMessageContaining("damaged");
  }

  @Test
  void aFrameWithAnOldProviderTagIsRead() throws IOException {
    byte[] file = Captures.pcap(BIG_ENDIAN, FRAMES.subList(0, 1));
    file[24 + 16 + 12] = (byte) 0x91;

    assertThat(read(file)).hasSize(1);
  }

  private VirtualRun replay(byte[] capture) throws IOException {
    Files.write(folder.resolve("real.pcap"), capture);
    Path scenario =
        Files.writeString(
            folder.resolve("scenario.yaml"),
            """
            fabric: {pod_groups: [{pods: 2, tors_per_pod: 4, planes: [0, 1]}], spines_per_plane: 2}
            traffic: {capture: real.pcap}
            incidents:
            - changes:
              - {id: sink, at: 3, kind: config, file: mitigation.conf, line: 12,
                 stmt: {type: route, devices: agg-0-*, dst: 'rack:6', via: discard}}
            """);
    VirtualRun run = new VirtualRun(ScenarioReader.read(scenario));
    run.playUntil(10);
    return run;
  }

  @Test
  void packetsKeepTheirHeadersLengthsAndSpacing() throws IOException {
    VirtualRun run = replay(Captures.pcapng(LITTLE_ENDIAN, 6, FRAMES));

    List<Item> packets =
        new Diagnoser()
            .packets(run.history(), run.history().devices(), run.question(1, 6, new Span(0, 5)), 10)
            .packets();

    assertThat(packets)
        .extracting(
            Item::src,
            Item::dst,
            Item::protocol,
            Item::dstPort,
            Item::length,
            Item::ipId,
            Item::outcome)
        .containsExactly(
            tuple("10.0.1.5", "10.0.6.9", 6, 443, 1046, 77, Outcome.DELIVERED),
            tuple("10.0.1.5", "10.0.6.9", 1, 0, 1046, 78, Outcome.DELIVERED));
    // The first is due as the run starts, and so leaves with its first tick.
    assertThat(Times.of(packets.getLast().time())).isEqualTo(run.clock().time(1.5));
  }

  @Test
  void capturedTrafficShowsAFault() throws IOException {
    List<Frame> steady =
        IntStream.range(0, 600)
            .mapToObj(i -> frame(i * 10_000, "10.0.1.5", "10.0.6.9", 6, 443, i))
            .toList();
    VirtualRun run = replay(Captures.pcap(LITTLE_ENDIAN, steady));

    Answer answer = new Diagnoser().why(run.history(), run.question(1, 6, new Span(0, 8)));

    assertThat(answer.loss().evidence()).isEqualTo(Loss.Evidence.OBSERVED);
    assertThat(answer.context().traffic().sent()).isEqualTo(600);
    assertThat(answer.context().traffic().dropped()).isBetween(280L, 300L);
  }

  @Test
  void aFileOfAnotherKindStopsTheRun() {
    assertThatThrownBy(() -> replay(new byte[64]))
        .isInstanceOf(ScenarioException.class)
        .hasMessageEndingWith("real.pcap: not a pcap or pcapng file");
  }
}
