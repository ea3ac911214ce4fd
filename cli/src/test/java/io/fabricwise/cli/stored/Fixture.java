package io.fabricwise.cli.stored;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;

import com.fasterxml.jackson.databind.JsonNode;
import io.fabricwise.client.ClusterApi;
import io.fabricwise.client.ClusterFolder;
import io.fabricwise.client.local.LocalCluster;
import io.fabricwise.model.codec.Json;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** One of everything that a release stores, in a folder. It is kept as a zip file. */
record Fixture(Path folder) {
  static final Path KEPT = Path.of("src/test/resources/stored");

  /** Its records are only in the spool. */
  static final String SPOOLED = "spooled";

  static final int SPOOLED_RECORDS = 20;

  /** A request, and some fields of the reply that the release which wrote the fixture gave. */
  record Reading(String path, Map<String, String> parameters, JsonNode expected) {
    JsonNode ask(ClusterApi node) {
      return Json.tree(node.get(path, parameters).join());
    }
  }

  /** Nodes whose clocks are this far ahead. */
  static LocalCluster processes(ClusterFolder cluster, long aheadMicros) {
    return new LocalCluster(
        cluster,
        List.of(
            "-Xmx512m",
            "-XX:TieredStopAtLevel=1",
            "-XX:+UseSerialGC",
            "-Dfabricwise.clock.offsetMicros=" + aheadMicros));
  }

  /** Three nodes that were killed, with no key. */
  Path cluster() {
    return folder.resolve("cluster");
  }

  Path backup() {
    return folder.resolve("backup");
  }

  Path spool() {
    return folder.resolve("spool");
  }

  Path evidence() {
    return folder.resolve("evidence.json");
  }

  Path readingsFile() {
    return folder.resolve("readings.json");
  }

  List<Reading> readings() throws IOException {
    return List.of(Json.read(Files.readAllBytes(readingsFile()), Reading[].class));
  }

  static Fixture unpack(Path zip, Path folder) throws IOException {
    try (FileSystem packed = FileSystems.newFileSystem(zip)) {
      copy(packed.getPath("/"), folder);
    }
    return new Fixture(folder);
  }

  void pack(Path zip) throws IOException {
    Files.deleteIfExists(zip);
    try (FileSystem packed = FileSystems.newFileSystem(zip, Map.of("create", true))) {
      copy(folder, packed.getPath("/"));
    }
  }

  private static void copy(Path from, Path to) throws IOException {
    try (Stream<Path> walk = Files.walk(from)) {
      for (Path each : walk.toList()) {
        Path copy = to.resolve(from.relativize(each).toString());
        if (Files.isDirectory(each)) {
          Files.createDirectories(copy);
        } else {
          Files.copy(each, copy, REPLACE_EXISTING);
        }
      }
    }
  }
}
