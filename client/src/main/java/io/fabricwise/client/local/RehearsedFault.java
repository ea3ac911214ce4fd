package io.fabricwise.client.local;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/**
 * A fault that a scenario asks its recorders to make. Each one in force is an empty file, whose
 * name says it all, in the folder that the nodes' property {@link #PROPERTY} names.
 *
 * @param id keeps like faults apart when they overlap
 * @param oneWay for a cut: the node still hears
 */
public record RehearsedFault(int id, String node, Kind kind, double mibPerSecond, boolean oneWay) {
  /**
   * Lets a scenario cut a node off, or slow or fill its disk, without root. It is off because
   * whoever can write that folder can stop the node. Set it only for rehearsals and tests. The gain
   * was not measured. See journal/decisions/outside-check.md.
   */
  public static final String PROPERTY = "fabricwise.rehearsal";

  public enum Kind {
    /**
     * Set for a node that has been killed. Its next start drops the unsynced writes, and ends it.
     */
    POWER_LOSS,
    FULL_DISK,
    SLOW_DISK,
    CUT_FROM_EVERYONE,
    CUT_FROM_RECORDERS,
    CUT_FROM_AGENTS
  }

  public static List<RehearsedFault> inForce(Path folder) throws IOException {
    try (Stream<Path> files = Files.list(folder)) {
      return files.map(RehearsedFault::parse).toList();
    }
  }

  public boolean is(String name, Kind which) {
    return kind == which && node.equals(name);
  }

  public void begin(Path folder) throws IOException {
    Files.createFile(file(folder));
  }

  public void end(Path folder) throws IOException {
    Files.delete(file(folder));
  }

  private Path file(Path folder) {
    return folder.resolve(id + "," + node + "," + kind + "," + mibPerSecond + "," + oneWay);
  }

  private static RehearsedFault parse(Path file) {
    List<String> parts = Splitter.on(',').splitToList(file.getFileName().toString());
    return new RehearsedFault(
        Integer.parseInt(parts.get(0)),
        parts.get(1),
        Kind.valueOf(parts.get(2)),
        Double.parseDouble(parts.get(3)),
        Boolean.parseBoolean(parts.get(4)));
  }
}
