package io.fabricwise.adapters.lab;

import io.fabricwise.client.ClusterFolder;
import io.fabricwise.client.local.ChildJvm;
import io.fabricwise.client.local.LocalCluster;
import io.fabricwise.model.answer.Question;
import io.fabricwise.model.codec.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;

/**
 * Runs a lab as a process of its own, so that it can be left running until {@code cluster down}.
 */
public final class LabProcess {
  private static final String PROGRESS = "lab: ";
  private static final String QUESTION = "question: ";
  private static final String FAILURE = "failed: ";
  private static final Duration POLL = Duration.ofMillis(50);

  private LabProcess() {}

  /** Starts the cluster and the lab, and returns the lab's question. */
  public static Question start(Lab lab, LocalCluster cluster, long seed, Consumer<String> progress)
      throws IOException, InterruptedException {
    Path folder = cluster.folder().path();
    Path log = Files.writeString(folder.resolve("fabric.log"), "");
    progress.accept("starting " + cluster.folder().nodes().size() + " recorders");
    cluster.up();
    Process process =
        ChildJvm.start(
            List.of(
                "-Xmx1g",
                "-XX:+UseSerialGC",
                "-XX:TieredStopAtLevel=1",
                LabProcess.class.getName(),
                lab.getClass().getName(),
                folder.toString(),
                Long.toString(seed)),
            log,
            cluster.fabricPidFile());
    int seen = 0;
    for (boolean ended = false; !ended; ) {
      ended = process.waitFor(POLL);
      String text = Files.readString(log);
      int whole = text.lastIndexOf('\n') + 1;
      for (String line : text.substring(seen, whole).lines().toList()) {
        if (line.startsWith(PROGRESS)) {
          progress.accept(line.substring(PROGRESS.length()));
        } else if (line.startsWith(QUESTION)) {
          return Json.MAPPER.readValue(line.substring(QUESTION.length()), Question.class);
        } else if (line.startsWith(FAILURE)) {
          throw new IOException(line.substring(FAILURE.length()));
        }
      }
      seen = whole;
    }
    throw new IOException(
        "the lab stopped with exit code %s: %s"
            .formatted(process.exitValue(), Files.readString(log).strip()));
  }

  /** The arguments are the lab's class, the cluster's folder and the seed. */
  public static void main(String[] arguments) throws Exception {
    Lab lab = Class.forName(arguments[0]).asSubclass(Lab.class).getConstructor().newInstance();
    Bench bench = new Bench();
    Runtime.getRuntime().addShutdownHook(new Thread(() -> close(bench)));
    try {
      Question question =
          lab.run(
              bench,
              ClusterFolder.read(Path.of(arguments[1])),
              Long.parseLong(arguments[2]),
              line -> System.out.println(PROGRESS + line));
      System.out.println(QUESTION + Json.write(question));
    } catch (IOException | RuntimeException e) {
      System.out.println(FAILURE + String.valueOf(e.getMessage()).replace('\n', ' '));
      System.exit(1);
    }
    Thread.currentThread().join();
  }

  private static void close(Bench bench) {
    try {
      bench.close();
    } catch (IOException e) {
      System.out.println(e.getMessage());
    }
  }
}
