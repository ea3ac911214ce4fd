package io.fabricwise.agent;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.fabricwise.model.history.MemoryHistory;
import io.fabricwise.model.packet.Outcome;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The compressor is native code, which each process first unpacks into its temporary folder. */
class NoTemporaryFolderTest {
  @Test
  @Timeout(600)
  void packetsAreSavedWhileItCannotBeWritten(@TempDir Path folder) throws Exception {
    Process device =
        new ProcessBuilder(
                ProcessHandle.current().info().command().orElseThrow(),
                "-Djava.io.tmpdir=" + folder.resolve("missing"),
                "-cp",
                System.getProperty("java.class.path"),
                Program.class.getName())
            .redirectErrorStream(true)
            .start();

    String output = new String(device.getInputStream().readAllBytes(), UTF_8);

    assertThat(device.waitFor()).as(output).isZero();
  }

  static final class Program {
    private Program() {}

    public static void main(String[] args) throws IOException {
      MemoryHistory history = new MemoryHistory();
      Agent agent = Agent.into(history, FakeCluster.START);
      Device device = agent.device("tor-1");
      device.holdBack(true);
      for (int i = 0; i < 150; i++) {
        device.ended(
            agent.now(), Samples.flow(Outcome.DELIVERED), Samples.train(agent.now(), 1000));
      }
      agent.flush(Duration.ZERO);

      Files.createDirectory(Path.of(System.getProperty("java.io.tmpdir")));
      device.holdBack(false);

      assertThat(agent.flush(Duration.ZERO)).isTrue();
      assertThat(Samples.packets(history, "tor-1").items()).hasSize(150_000);
    }
  }
}
