package io.fabricwise.fuzz;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;

/**
 * Every build gives each target its past findings and a seeded share of random damage. With {@code
 * -Dfuzz.seconds=600}, Jazzer also fuzzes those that match {@code -Dfuzz.targets=REGEX}.
 */
public abstract class FuzzSuite {
  /** Has a folder of gzipped inputs for each target that has had a finding. */
  private static final Path FINDINGS = Path.of("src/test/resources/fuzz");

  protected abstract List<Target> targets() throws Exception;

  /** A new, empty folder for a target that reads files. */
  protected static Path scratchFolder() throws IOException {
    return Files.createTempDirectory(Files.createDirectories(Path.of("target/scratch")), null);
  }

  @TestFactory
  protected Stream<DynamicTest> damagedInputIsReadOrRefused() throws Exception {
    return DynamicTest.stream(targets().stream(), Target::name, FuzzSuite::damageSeeds);
  }

  private static void damageSeeds(Target target) throws Exception {
    List<byte[]> seeds = target.seeds().call();
    boolean accepted = false;
    for (byte[] seed : seeds) {
      accepted |= target.accepts(seed);
    }
    assertTrue(accepted, target.name() + " accepts none of its seeds");
    Random random = new Random(1);
    for (int i = 0; i < target.rounds(); i++) {
      byte[] input = seeds.get(random.nextInt(seeds.size())).clone();
      for (int edits = 1 + random.nextInt(3); edits > 0; edits--) {
        input[random.nextInt(input.length)] =
            random.nextBoolean() ? (byte) random.nextInt() : input[random.nextInt(input.length)];
      }
      assertDoesNotThrow(() -> target.accepts(input), target.name() + ", damage number " + i);
    }
  }

  @TestFactory
  protected Stream<DynamicTest> pastFindingsStayFixed() throws Exception {
    return DynamicTest.stream(
        targets().stream().filter(target -> Files.exists(FINDINGS.resolve(target.name()))),
        Target::name,
        FuzzSuite::replayFindings);
  }

  private static void replayFindings(Target target) throws Exception {
    try (Stream<Path> files = Files.list(FINDINGS.resolve(target.name()))) {
      for (Path file : files.sorted().toList()) {
        try (InputStream finding = new GZIPInputStream(Files.newInputStream(file))) {
          byte[] input = finding.readAllBytes();
          assertDoesNotThrow(() -> target.accepts(input), file.toString());
        }
      }
    }
  }

  @Test
  @EnabledIfSystemProperty(named = "fuzz.seconds", matches = "\\d+")
  protected void jazzerFindsNothing() throws Exception {
    String wanted = System.getProperty("fuzz.targets", ".*");
    Jazzer.fuzz(
        getClass(),
        targets().stream().filter(target -> target.name().matches(wanted)).toList(),
        Integer.getInteger("fuzz.seconds"));
  }
}
