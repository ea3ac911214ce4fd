package io.fabricwise.recorder.store;

import io.fabricwise.client.access.PrivateFiles;
import io.fabricwise.model.BadInputException;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.StreamId;
import io.fabricwise.model.codec.Json;
import io.fabricwise.model.history.Coverage;
import io.fabricwise.model.history.Reason;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The backup that a cluster was restored from. Its source went on recording, and handed out ids
 * that are not in it. Every node keeps this in its data folder.
 *
 * @param backup tells one backup from another
 * @param takenAt it holds all that was acknowledged before this
 * @param leastIncarnation above every number that the source can have given to an agent
 * @param lengths for each device and incarnation, how many state records it holds
 * @param marks the same for the time through which it holds them
 * @param agreed the nodes have seen that they have one backup between them, and all of it. Until
 *     then this one takes no writes and gives no answers
 */
public record Origin(
    String backup,
    long takenAt,
    long restoredAt,
    long leastIncarnation,
    Map<String, Map<Long, Long>> lengths,
    Map<String, Map<Long, Long>> marks,
    boolean agreed) {
  private static final String FILE = "restored.json";

  public Origin {
    // The first files had none.
    marks = Objects.requireNonNullElse(marks, Map.of());
  }

  /** Null unless the folder is of a restored cluster. */
  static @Nullable Origin read(Path data) throws IOException {
    Path file = data.resolve(FILE);
    try {
      return Files.notExists(file) ? null : Json.read(Files.readAllBytes(file), Origin.class);
    } catch (BadInputException e) {
      throw new DamagedStoreException(file + " cannot be read: " + e.getMessage());
    }
  }

  static Path file(Path data) {
    return data.resolve(FILE);
  }

  public void write(Path data) throws IOException {
    PrivateFiles.replace(file(data), Json.write(this) + "\n");
  }

  public Origin asAgreed() {
    return new Origin(backup, takenAt, restoredAt, leastIncarnation, lengths, marks, true);
  }

  /** -1 if the backup lacks the stream. */
  public long lengthOf(StreamId stream) {
    return lengths.getOrDefault(stream.device(), Map.of()).getOrDefault(stream.incarnation(), -1L);
  }

  /**
   * The time in which a device that the backup lacks may have had incarnations that are lost. For
   * any other device, the space between two incarnations shows that.
   */
  Optional<Coverage.Hole> unknownBefore(String device, Coverage.Life first) {
    // An agent is given this very number, and records only the present. A writer that numbers its
    // own, as by the clock, may have loaded any past.
    long from = first.incarnation() == leastIncarnation ? takenAt : 0;
    long to = Math.min(first.began(), restoredAt);
    return lengths.containsKey(device) || first.incarnation() == 1 || from >= to
        ? Optional.empty()
        : Optional.of(new Coverage.Hole(from, to, Reason.GAP));
  }

  /**
   * The record that follows the backup's last can only be a lost one, sent again, if it is as old.
   */
  public boolean mayReuse(StateRecord record) {
    return record.time() >= restoredAt && record.id().seq() == lengthOf(record.id().stream()) + 1;
  }

  /**
   * Whether the stream has gone beyond the backup, which only a writer that knew its end can do.
   */
  public boolean hasResumed(StreamId stream, Coverage.Life held) {
    Long mark = marks.getOrDefault(stream.device(), Map.of()).get(stream.incarnation());
    return held.lastSeq() > lengthOf(stream) || (mark != null && held.completeThrough() > mark);
  }
}
