package io.fabricwise.agent;

import static org.assertj.core.api.Assertions.assertThat;

import io.fabricwise.model.StreamKind;
import io.fabricwise.model.Times;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** The agent's map is from just after d was added, when it held nothing yet. */
class MembersWithoutShardsTest {
  private final FakeCluster cluster = new FakeCluster(1);
  private final Transport withOneMore =
      new Transport() {
        @Override
        public List<String> members() {
          return List.of("a", "b", "c", "d");
        }

        @Override
        public Connection connect(String node, StreamKind kind, Listener listener) {
          return cluster.connect(node, kind, listener);
        }
      };

  @Test
  void oneIsTriedOnceAllThatHeldShardsAreGone() {
    FakeCluster.NODES.forEach(cluster::kill);

    assertThat(openForTenSeconds()).isCompleted();
  }

  @Test
  void butNotWhileThoseAnswer() {
    assertThat(openForTenSeconds()).isCompleted();

    assertThat(cluster.connected()).doesNotContain("d");
  }

  private CompletableFuture<Device> openForTenSeconds() {
    AgentOptions options = new AgentOptions().seed(1).ticker(() -> cluster.ticks);
    Agent agent = Agent.polled(withOneMore, FakeCluster.PLACEMENT, options);
    CompletableFuture<Device> device = agent.open("tor-17");
    while (cluster.ticks < 10 * Times.SECOND) {
      cluster.step();
      agent.poll();
    }
    return device;
  }
}
