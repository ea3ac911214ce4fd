package io.fabricwise.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.fabricwise.agent.DirectTransport;
import io.fabricwise.client.ClusterFolder;
import io.fabricwise.client.local.LocalCluster;
import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.lang.reflect.Field;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.slf4j.LoggerFactory;

class LoggingTest {
  /** Says whether logging is ready by the time that an agent could start its threads. */
  static final class AgentStart {
    public static void main(String[] arguments) throws ReflectiveOperationException {
      var _ = new DirectTransport(ClusterFolder.read(Path.of(arguments[0])));
      // Every public call would set it up.
      Field provider = LoggerFactory.class.getDeclaredField("PROVIDER");
      provider.setAccessible(true);
      System.out.println(provider.get(null) == null ? "left to a race" : "ready");
    }
  }

  @Test
  void anAgentSetsUpLoggingBeforeItsThreadsCanRaceForIt(@TempDir Path folder) throws Exception {
    Path cluster = LocalCluster.create(folder.resolve("cluster"), 1).path();
    Process started =
        new ProcessBuilder(Shell.java(AgentStart.class, cluster.toString()))
            .redirectErrorStream(true)
            .start();

    assertThat(new String(started.getInputStream().readAllBytes(), UTF_8)).contains("ready");
  }

  @Test
  void recordedTextCannotForgeALogLine() {
    String forged = "a\u001b[2J\n2027-01-04T10:00:00.000Z INFO  NodeMain: stopped";
    ByteArrayOutputStream log = new ByteArrayOutputStream();
    PrintStream standard = System.err;
    System.setErr(new PrintStream(log, true, UTF_8));
    try {
      LoggerFactory.getLogger(LoggingTest.class)
          .error("refused {}", forged, new IllegalStateException(forged));
    } finally {
      System.setErr(standard);
    }

    assertThat(log.toString(UTF_8)).contains("IllegalStateException").doesNotContain("\u001b");
    assertThat(log.toString(UTF_8).lines().filter(line -> !line.startsWith(" ")))
        .singleElement()
        .asString()
        .contains("ERROR LoggingTest: refused a?[2J?2027");
  }
}
