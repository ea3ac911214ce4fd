package io.fabricwise.agent;

import static io.fabricwise.agent.Samples.entry;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SpoolOwnerTest {
  private static final int LOCKED = 7;

  private final FakeCluster cluster = new FakeCluster(13);
  @TempDir private Path folder;

  @Test
  void aSecondOpenerThatIsRefusedLeavesTheFirstItsLock() throws Exception {
    Agent first = start();
    assertThatThrownBy(this::start).hasMessageContaining("another agent's spool");

    Process other =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-cp",
                System.getProperty("java.class.path"),
                OtherProcess.class.getName(),
                folder.resolve("lock").toString())
            .start();

    assertThat(other.waitFor()).isEqualTo(LOCKED);
    first.abort();
    start().abort();
  }

  @Test
  void leftoversGoOnlyToTheClusterThatTheyWereMeantFor() {
    Agent first = start();
    Device device = cluster.open(first, "app");
    device.holdBack(true);
    device.insert(entry(1, 1), null);
    first.close();

    cluster.id = "another";
    assertThatThrownBy(this::start).hasMessageContaining("holds records for the cluster one");
    cluster.id = "one";
    Agent next = start();
    cluster.runUntil(() -> next.stats().spoolBytes() == 0);
    next.abort();

    assertThat(cluster.history.export("app")).hasSize(1);
    cluster.id = "another";
    start().abort();
  }

  private Agent start() {
    return cluster.agent(new AgentOptions().spool(folder, 1 << 20));
  }

  static final class OtherProcess {
    private OtherProcess() {}

    public static void main(String[] arguments) throws IOException {
      try (FileChannel file = FileChannel.open(Path.of(arguments[0]), StandardOpenOption.WRITE)) {
        System.exit(file.tryLock() == null ? LOCKED : 0);
      }
    }
  }
}
