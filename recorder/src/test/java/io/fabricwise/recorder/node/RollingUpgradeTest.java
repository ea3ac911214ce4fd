package io.fabricwise.recorder.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import com.google.common.io.ByteSource;
import com.google.common.io.MoreFiles;
import io.fabricwise.agent.Agent;
import io.fabricwise.agent.AgentOptions;
import io.fabricwise.agent.Device;
import io.fabricwise.client.ClusterApi;
import io.fabricwise.client.ClusterFolder;
import io.fabricwise.client.local.ChildJvm;
import io.fabricwise.client.local.LocalCluster;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.Value;
import io.fabricwise.model.codec.Json;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.awaitility.core.ConditionFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;

/**
 * Upgrades three processes of an earlier release one at a time, while an agent of each release
 * writes. It runs when {@code -Dupgrade.from} names that release's folder of jars.
 */
@EnabledIfSystemProperty(named = "upgrade.from", matches = ".+")
class RollingUpgradeTest {
  private static final String OLD = System.getProperty("upgrade.from") + "/*";
  private static final String NEW = System.getProperty("java.class.path");

  @TempDir Path directory;
  private ClusterFolder folder;
  private final List<Process> processes = new ArrayList<>();

  @Test
  @Timeout(600)
  void everyPairOfReleasesRecordsTogetherAndNothingIsLost() throws Exception {
    folder = LocalCluster.create(directory.resolve("cluster"), 3);
    try {
      for (String node : folder.names()) {
        start(node, OLD);
      }
      awaitNodesUp();
      Path label = folder.dataDir(folder.names().getFirst()).resolve("FORMAT");
      String oldFormat = Files.readString(label);
      List<Process> writers = List.of(writer("old", OLD), writer("new", NEW));

      for (int i = 0; i < 3; i++) {
        awaitMoreRecords();
        processes.get(i).destroy();
        processes.get(i).waitFor();
        // Both the others are needed now: two old ones, then one of each, then two new ones.
        awaitMoreRecords();
        start(folder.names().get(i), NEW);
        awaitNodesUp();
      }
      awaitMoreRecords();

      checkAllIsSaved("old", writers.getFirst());
      checkAllIsSaved("new", writers.getLast());
      assertThat(log()).content().doesNotContain("\tat ");
      if (!Files.readString(label).equals(oldFormat)) {
        checkTheEarlierReleaseRefusesAndChangesNothing(folder.names().getFirst());
      }
    } finally {
      killAll();
      System.err.print(Files.readString(log()));
    }
  }

  /** Not by {@code onExit}, which for a process long gone waits for whatever has its id now. */
  private void killAll() throws InterruptedException {
    for (Process process : processes) {
      process.destroyForcibly().waitFor();
    }
  }

  private Path log() {
    return directory.resolve("processes.log");
  }

  private void checkTheEarlierReleaseRefusesAndChangesNothing(String node) throws Exception {
    killAll();
    Map<Path, HashCode> before = contents();

    start(node, OLD);

    assertThat(processes.getLast().waitFor(Duration.ofMinutes(1))).isTrue();
    assertThat(processes.getLast().exitValue()).isEqualTo(2);
    assertThat(contents()).isEqualTo(before);
  }

  private Map<Path, HashCode> contents() throws IOException {
    Map<Path, HashCode> sums = new TreeMap<>();
    for (Path file : MoreFiles.fileTraverser().breadthFirst(folder.path())) {
      ByteSource bytes =
          Files.isDirectory(file) ? ByteSource.empty() : MoreFiles.asByteSource(file);
      sums.put(file, bytes.hash(Hashing.sha256()));
    }
    return sums;
  }

  private void checkAllIsSaved(String prefix, Process writer) throws Exception {
    writer.getOutputStream().write('\n');
    writer.getOutputStream().close();
    assertThat(writer.waitFor()).isZero();
    int written = Integer.parseInt(Files.readString(directory.resolve(prefix)));
    List<Integer> numbers = IntStream.range(0, written).boxed().toList();
    for (ClusterFolder.Node node : folder.nodes()) {
      ClusterApi api = ClusterApi.to(folder).only(node);
      for (String device : Writer.devices(prefix)) {
        assertThat(saved(api, device)).as("%s on %s", device, node.name()).isEqualTo(numbers);
      }
    }
  }

  private static List<Integer> saved(ClusterApi api, String device) throws Exception {
    List<Integer> numbers = new ArrayList<>();
    Map<String, String> asked = Map.of("device", device);
    while (true) {
      JsonNode page = Json.tree(ClusterApi.await(api.get("export", asked)));
      page.findValues("number").forEach(number -> numbers.add(number.asInt()));
      if (!page.hasNonNull("next")) {
        return numbers;
      }
      asked = Map.of("device", device, "from", page.get("next").asText());
    }
  }

  private void awaitMoreRecords() throws Exception {
    ClusterApi api = ClusterApi.to(folder);
    for (String device : List.of("old-0", "new-0")) {
      int before = eventually().until(() -> saved(api, device).size(), count -> count > 0);
      eventually().until(() -> saved(api, device).size() > before + 100);
    }
  }

  private void awaitNodesUp() {
    ClusterApi api = ClusterApi.to(folder);
    eventually()
        .until(
            () -> Json.tree(ClusterApi.await(api.get("nodes", Map.of()))).findValuesAsText("state"),
            List.of("up", "up", "up")::equals);
  }

  private static ConditionFactory eventually() {
    return await().atMost(Duration.ofMinutes(3)).ignoreExceptions();
  }

  private void start(String node, String classPath) throws IOException {
    run(classPath, NodeMain.class, folder.path().toString(), node);
  }

  private Process writer(String prefix, String classPath) throws Exception {
    Path tests = Path.of(getClass().getProtectionDomain().getCodeSource().getLocation().toURI());
    return run(classPath + File.pathSeparator + tests, Writer.class, directory.toString(), prefix);
  }

  private Process run(String classPath, Class<?> main, String path, String name)
      throws IOException {
    ProcessBuilder command =
        ChildJvm.command(List.of("-Xmx1g", main.getName(), path, name))
            .redirectOutput(ProcessBuilder.Redirect.DISCARD)
            .redirectError(ProcessBuilder.Redirect.appendTo(log().toFile()));
    command.environment().put("CLASSPATH", classPath);
    processes.add(command.start());
    return processes.getLast();
  }

  /** Numbers each device's changes until it reads a line, and then writes down how many. */
  static final class Writer {
    private Writer() {}

    static List<String> devices(String prefix) {
      return IntStream.range(0, 40).mapToObj(i -> prefix + "-" + i).toList();
    }

    static void main(String[] arguments) throws Exception {
      Path directory = Path.of(arguments[0]);
      try (Agent agent = Agent.connect(directory.resolve("cluster"), new AgentOptions())) {
        Collection<Device> devices = agent.devices(devices(arguments[1])).values();
        int number = 0;
        for (; System.in.available() == 0; number++) {
          Tuple change = Tuple.of("change", Map.of("number", Value.of(number)), Map.of());
          devices.forEach(device -> device.insert(change, null));
          Thread.sleep(20);
        }
        if (agent.flush(Duration.ofMinutes(1))) {
          Files.writeString(directory.resolve(arguments[1]), Integer.toString(number));
        }
      }
    }
  }
}
