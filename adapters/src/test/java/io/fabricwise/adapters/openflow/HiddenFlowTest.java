package io.fabricwise.adapters.openflow;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.fabricwise.model.Relations;
import io.fabricwise.model.StateRecord;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A real bridge whose daemon is out of the adapter's reach, as it is over TCP. */
class HiddenFlowTest {
  private static final String PACKET =
      "eth(src=02:00:00:00:00:01,dst=02:00:00:00:00:02),eth_type(0x1234)";

  @Test
  void countersShowThatABridgeHasFailedOpenAndThatItHasRecovered() throws Exception {
    try (Rig rig = new Rig("a")) {
      rig.rack(1, "10.0.1.0/24", "a", 1).build();
      String socket = "unix:" + rig.bench.folder().resolve("a.service");
      rig.inventory.set(0, "switch a openflow=" + socket);
      rig.ovs.vsctl(
          ("del-fail-mode a -- --id=@s create controller target=\"p%s\""
                  + " -- --id=@c create controller target=\"unix:%s\" inactivity_probe=1000"
                  + " -- set bridge a controller=@s,@c")
              .formatted(socket, rig.bench.folder().resolve("nobody")));
      rig.startAdapter();

      sendUntil(rig, true);

      rig.ovs.vsctl("set-fail-mode a secure");
      rig.program("a", List.of("actions=drop"));
      sendUntil(rig, false);
    }
  }

  private static void sendUntil(Rig rig, boolean diverts) {
    await()
        .atMost(Duration.ofSeconds(90))
        .untilAsserted(
            () -> {
              rig.bench.run("ovs-appctl", "netdev-dummy/receive", "a-p1", PACKET);
              assertThat(diverts(rig)).isEqualTo(diverts);
            });
  }

  private static boolean diverts(Rig rig) {
    List<StateRecord> records = rig.live.history.export("a");
    return records.reversed().stream()
        .filter(record -> record.id().incarnation() == records.getLast().id().incarnation())
        .filter(record -> record.tuple().find(Relations.DIVERTS) != null)
        .limit(1)
        .anyMatch(record -> record.op().adds());
  }
}
