package io.fabricwise.adapters.frr;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Resources;
import io.fabricwise.adapters.bmp.AdjRibIn;
import io.fabricwise.adapters.bmp.BmpMessage;
import io.fabricwise.agent.Agent;
import io.fabricwise.model.Prefix;
import io.fabricwise.model.Times;
import io.fabricwise.model.history.MemoryHistory;
import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * BMP as FRR 8.4.4 sent it. The router learns 10.0.3.0/24 over two links. The second flaps, and
 * then a static blackhole is added and the first is filtered.
 */
class FeedsTest {
  private static final Prefix RACK = Prefix.parse("10.0.3.0/24");
  private static final Prefix FIRST = Prefix.parse("10.255.0.0");
  private static final Prefix SECOND = Prefix.parse("10.255.1.0");

  static byte[] capture(String feed) throws IOException {
    return Resources.toByteArray(Resources.getResource("frr/frr-8.4." + feed));
  }

  static DataInputStream stream(byte[] bytes) {
    return new DataInputStream(new ByteArrayInputStream(bytes));
  }

  @Test
  void anInboundFilterShowsAsReceivedButNotAccepted() throws IOException {
    Agent agent = Agent.into(new MemoryHistory(), Times.parse("2027-01-04T10:00:00Z"));
    AdjRibIn rib = new AdjRibIn(agent.device("router.bmp"));
    List<BmpMessage> messages = new ArrayList<>();
    for (DataInputStream in = stream(capture("bmp")); in.available() > 0; ) {
      messages.add(BmpMessage.read(in));
    }
    messages.forEach(rib::apply);

    assertThat(messages)
        .contains(
            new BmpMessage.PeerUp(FIRST, Prefix.parse("10.255.0.1"), 0x0101010a),
            new BmpMessage.PeerDown(SECOND, 0x0101010a),
            new BmpMessage.Update(FIRST, true, List.of(), List.of(RACK), List.of(65002L, 65001L)));
    assertThat(rib.holds(FIRST, RACK, false)).isTrue();
    assertThat(rib.holds(FIRST, RACK, true)).isFalse();
    assertThat(rib.holds(SECOND, RACK, true)).isTrue();
  }

  @Test
  void twoByteAsNumbersAreReadThoughTheirFlagIsMissing() throws IOException {
    String message =
        "03 00000058 00"
            + "00 40"
            + "00".repeat(20)
            + "0aff0000"
            + "00".repeat(16)
            + "ff".repeat(16)
            + "0028 02 0000 000d"
            + "40 01 01 00"
            + "40 02 06 0202 fc5a fc5a"
            + "18 0a0003";

    assertThat(BmpMessage.read(stream(HexFormat.of().parseHex(message.replace(" ", "")))))
        .isEqualTo(
            new BmpMessage.Update(
                FIRST, true, List.of(), List.of(RACK), List.of(64_602L, 64_602L)));
  }
}
