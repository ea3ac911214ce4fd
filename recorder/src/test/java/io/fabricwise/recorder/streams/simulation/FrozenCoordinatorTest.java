package io.fabricwise.recorder.streams.simulation;

import static io.fabricwise.model.Times.MILLISECOND;
import static io.fabricwise.model.Times.SECOND;
import static io.fabricwise.recorder.streams.simulation.Story.DEVICE;
import static org.assertj.core.api.Assertions.assertThat;

import io.fabricwise.recorder.streams.Network.Link;
import io.fabricwise.wire.Frame;
import io.fabricwise.wire.FrameReply;
import io.fabricwise.wire.peer.PeerMessage;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class FrozenCoordinatorTest {
  private final Timeline time = new Timeline(1);
  private final SimulatedCluster cluster = new SimulatedCluster(time, SimulatedCluster.mapOf(4));

  @Test
  void aVoteDoesNotCountOnceItsDiskHasBeenEmptiedAndRefilled() {
    cluster.machines.forEach(Machine::start);
    time.runFor(5 * SECOND);
    List<Machine> holders = cluster.replicasOf(DEVICE);
    Machine a = holders.get(0);
    Machine b = holders.get(1);
    Machine coordinator =
        cluster.machines.stream().filter(each -> !holders.contains(each)).findFirst().orElseThrow();
    List<PeerMessage> delayed = new ArrayList<>();
    cluster.network.filter =
        (_, to, message) -> {
          if (message.hasPropose() && to.equals(b.name)) {
            delayed.add(message);
          }
          return Story.carriesEntries(message) && !to.equals(a.name) ? null : message;
        };
    Frame frame = Batches.frame(List.of(Story.entries(1, 1).setClaimed(true).build()));
    List<FrameReply> replies = new ArrayList<>();
    cluster.send(coordinator.name, this, frame, replies::add);
    time.runFor(20 * MILLISECOND);
    assertThat(a.disk.logs).containsKey(Story.STREAM);

    coordinator.freeze();
    a.wipe();
    a.start();
    cluster.network.filter = (_, _, message) -> message;
    time.runFor(10 * SECOND);
    b.receive(coordinator.name, Link.STATE, delayed.getFirst());
    coordinator.resume();
    time.runFor(5 * SECOND);
    cluster.send(coordinator.name, this, frame, replies::add);
    time.runFor(SECOND);

    assertThat(replies).extracting(FrameReply::getRefusalsCount).containsExactly(1, 0);
  }
}
