package io.fabricwise.fuzz;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.lang.reflect.Constructor;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Runs a Jazzer process for each target, and is its entry point. Results go to target/fuzz/NAME.
 */
public final class Jazzer {
  private static @Nullable Target running;

  private Jazzer() {}

  static void fuzz(Class<? extends FuzzSuite> suite, List<Target> targets, int seconds)
      throws Exception {
    Map<Path, Process> processes = new LinkedHashMap<>();
    for (Target target : targets) {
      Path folder = Path.of("target/fuzz", target.name());
      processes.put(folder, start(suite, target, folder, seconds));
    }
    List<Path> findings = new ArrayList<>();
    for (Map.Entry<Path, Process> each : processes.entrySet()) {
      if (each.getValue().waitFor() != 0) {
        findings.add(each.getKey().resolve("log"));
      }
      try (Stream<Path> files = Files.list(each.getKey())) {
        files.filter(file -> file.toString().contains("finding-")).forEach(findings::add);
      }
    }
    assertEquals(List.of(), findings);
  }

  private static Process start(Class<?> suite, Target target, Path folder, int seconds)
      throws Exception {
    Path corpus = Files.createDirectories(folder.resolve("corpus"));
    for (byte[] seed : target.seeds().call()) {
      Files.write(corpus.resolve("seed" + Arrays.hashCode(seed)), seed);
    }
    return new ProcessBuilder(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "-Xmx512m",
            "-XX:+UseSerialGC",
            "-XX:-OmitStackTraceInFastThrow",
            "-cp",
            System.getProperty("java.class.path"),
            "com.code_intelligence.jazzer.Jazzer",
            "--target_class=" + Jazzer.class.getName(),
            "--target_args=" + suite.getName() + " " + target.name(),
            "--instrumentation_includes=io.fabricwise.**",
            "--keep_going=20",
            "--reproducer_path=" + folder,
            "-timeout=60",
            "-max_total_time=" + seconds,
            "-artifact_prefix=" + folder.resolve("finding-"),
            corpus.toString())
        .redirectErrorStream(true)
        .redirectOutput(folder.resolve("log").toFile())
        .start();
  }

  /** The arguments are a suite's class and the name of one of its targets. */
  public static void fuzzerInitialize(String[] arguments) throws Exception {
    Constructor<? extends FuzzSuite> suite =
        Class.forName(arguments[0]).asSubclass(FuzzSuite.class).getDeclaredConstructor();
    suite.setAccessible(true);
    running =
        suite.newInstance().targets().stream()
            .filter(target -> target.name().equals(arguments[1]))
            .findFirst()
            .orElseThrow();
  }

  public static void fuzzerTestOneInput(byte[] input) throws Exception {
    requireNonNull(running).accepts(input);
  }
}
