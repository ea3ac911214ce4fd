package io.fabricwise.recorder.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Iterables;
import com.google.common.io.MoreFiles;
import com.google.protobuf.ByteString;
import io.fabricwise.client.access.PrivateFiles;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.StreamId;
import io.fabricwise.model.codec.Json;
import io.fabricwise.model.codec.RecordCodec;
import io.fabricwise.model.codec.RecordJson;
import io.fabricwise.recorder.store.journal.Disk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The unconfirmed changes that a node has dropped, as lines that {@code record} reads. One of them
 * may have been acknowledged, if the node died before it saved the confirmation and the other voter
 * has forgotten its vote. A full file is numbered. The oldest go once they fill their share of the
 * disk.
 */
final class GivenUp {
  static final long FILE_BYTES = 16 << 20;

  /** The full files may take this part of the disk. */
  static final int SHARE_OF_DISK = 100;

  private static final Pattern FULL = Pattern.compile("given-up\\.(\\d{1,9})\\.jsonl");
  private static final Logger LOG = LoggerFactory.getLogger(GivenUp.class);

  private final Path directory;
  private final Path file;
  private final Disk disk;
  private final long fileBytes;
  private final long keptBytes;

  // Guarded by this.
  private final List<StateRecord> unsaved = new ArrayList<>();

  /** The end of the file's last whole line, once it has been read. The journal writer's own. */
  private long end = -1;

  GivenUp(Path directory, Disk disk, long fileBytes, long keptBytes) {
    this.keptBytes = keptBytes;
    this.directory = directory;
    this.file = directory.resolve("given-up.jsonl");
    this.disk = disk;
    this.fileBytes = fileBytes;
  }

  /** Does not wait for the disk. */
  synchronized void add(StreamId stream, long firstSeq, List<ByteString> entries) {
    for (int i = 0; i < entries.size(); i++) {
      if (!Stub.is(entries.get(i))) {
        RecordId id = new RecordId(stream.device(), stream.incarnation(), firstSeq + i);
        unsaved.add(RecordCodec.decode(id, entries.get(i).toByteArray()));
      }
    }
  }

  /** Syncs what has been added. After a failure, the next call writes all of it again. */
  void save() throws IOException {
    List<StateRecord> records;
    synchronized (this) {
      if (unsaved.isEmpty()) {
        return;
      }
      records = List.copyOf(unsaved);
    }
    append(
        records.stream()
            .map(record -> Json.write(RecordJson.toJson(record)) + "\n")
            .collect(Collectors.joining())
            .getBytes(UTF_8));
    synchronized (this) {
      unsaved.subList(0, records.size()).clear();
    }
    LOG.info(
        "Gave up {} unconfirmed changes, beginning with {}. They are kept in {}",
        records.size(),
        Iterables.limit(Iterables.transform(records, StateRecord::id), 3),
        file);
  }

  private void append(byte[] lines) throws IOException {
    if (end < 0 || Files.notExists(file) || Files.size(file) < end) {
      end = endOfWholeLines();
    }
    if (end > 0 && end + lines.length > fileBytes) {
      rotate();
    }
    try (Disk.WritableFile out = disk.open(PrivateFiles.ensure(file))) {
      out.truncate(end);
      out.writeFully(ByteBuffer.wrap(lines), end);
      out.sync();
    }
    disk.syncDirectory(directory);
    end += lines.length;
  }

  private void rotate() throws IOException {
    TreeMap<Integer, Path> full = new TreeMap<>();
    for (Path each : MoreFiles.listFiles(directory)) {
      Matcher name = FULL.matcher(each.getFileName().toString());
      if (name.matches()) {
        full.put(Integer.valueOf(name.group(1)), each);
      }
    }
    int next = full.isEmpty() ? 1 : full.lastKey() + 1;
    long bytes = end;
    Files.move(
        file, directory.resolve("given-up." + next + ".jsonl"), StandardCopyOption.ATOMIC_MOVE);
    end = 0;
    for (Path older : full.descendingMap().values()) {
      bytes += Files.size(older);
      if (bytes > keptBytes) {
        LOG.warn("Deleting {}: the changes that were given up fill their share of the disk", older);
        Files.delete(older);
      }
    }
  }

  private long endOfWholeLines() throws IOException {
    byte[] bytes = Files.exists(file) ? Files.readAllBytes(file) : new byte[0];
    int length = bytes.length;
    while (length > 0 && bytes[length - 1] != '\n') {
      length--;
    }
    return length;
  }
}
