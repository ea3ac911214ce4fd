package io.fabricwise.agent;

import static io.fabricwise.model.Checks.require;

import com.google.protobuf.InvalidProtocolBufferException;
import io.fabricwise.client.access.PrivateFiles;
import io.fabricwise.model.BadInputException;
import io.fabricwise.model.StreamId;
import io.fabricwise.model.StreamKind;
import io.fabricwise.model.codec.BlockHeader;
import io.fabricwise.wire.Batch;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Batches that could not be sent, in append-only files of which each is deleted when all its
 * batches are acknowledged. A batch is its length, its checksum and its wire form. Nothing here
 * counts as saved, so files are synced only when they are finished, which keeps a crash from
 * leaving a hole.
 */
final class Spool implements AutoCloseable {
  private static final String FORMAT = "1";
  private static final Pattern FILE_NAME = Pattern.compile("(\\d{12})\\.spool(\\d+)");
  private static final int FRONT_BYTES = 8;

  /** A run costs at least this much of the budget, which so bounds the runs held in memory too. */
  private static final int LEAST_RUN_BYTES = 512;

  private final Path folder;
  private final FileChannel lock;
  private final Budget budget;
  private final long segmentBytes;
  private final Set<Segment> segments = new LinkedHashSet<>();
  private @Nullable Segment current;
  private long lastNumber;
  private boolean failing;

  // Not a FileChannel, which one interrupted thread would close for all.
  private static final class Segment {
    final Path path;
    final RandomAccessFile file;
    long size;
    long charged;
    int runs;

    Segment(Path path) throws IOException {
      this.path = path;
      this.file = new RandomAccessFile(path.toFile(), "rw");
    }
  }

  /** Consecutive entries of one stream, on disk. */
  record Run(
      Spool spool,
      Segment segment,
      long offset,
      int bytes,
      long firstSeq,
      long lastSeq,
      long mark) {
    Batch read() throws IOException {
      Batch batch = spool.read(segment, offset);
      if (batch == null) {
        throw new IOException(segment.path + " is damaged at byte " + offset);
      }
      return batch;
    }

    void release() {
      spool.release(segment);
    }
  }

  /** What an earlier process left of one stream. */
  record Leftover(StreamId stream, long began, List<Run> runs) {}

  Spool(Path folder, long limitBytes) throws IOException {
    this.folder = PrivateFiles.createFolders(folder);
    for (Path path : list()) {
      Matcher name = FILE_NAME.matcher(path.getFileName().toString());
      require(
          !name.matches() || name.group(2).equals(FORMAT),
          "%s has another format than this release reads. Let the release that wrote it send it",
          path);
    }
    this.budget = new Budget(limitBytes);
    this.segmentBytes = limitBytes / 32;
    this.lock =
        FileChannel.open(
            folder.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    if (!tryLock()) {
      lock.close();
      throw new BadInputException(folder + " is another agent's spool. Give each its own folder");
    }
  }

  private List<Path> list() throws IOException {
    try (Stream<Path> listing = Files.list(folder)) {
      return listing.sorted().toList();
    }
  }

  private boolean tryLock() throws IOException {
    try {
      return lock.tryLock() != null;
    } catch (OverlappingFileLockException e) {
      return false;
    }
  }

  /** Reads the folder. Call it once, before anything is written. */
  synchronized Collection<Leftover> recover() throws IOException {
    Map<StreamId, Leftover> found = new TreeMap<>();
    for (Path path : list()) {
      Matcher name = FILE_NAME.matcher(path.getFileName().toString());
      if (name.matches()) {
        lastNumber = Long.parseLong(name.group(1));
        if (!recover(open(path), found)) {
          // What follows the damage may rest on what it hides, but is kept: it may not.
          Log.warn(path + " ends in a torn or damaged batch; what came after it there is lost");
        }
      }
    }
    return found.values();
  }

  private boolean recover(Segment segment, Map<StreamId, Leftover> found) throws IOException {
    for (Batch batch = read(segment, 0); batch != null; batch = read(segment, segment.size)) {
      long began = batch.getBegan();
      List<Run> runs =
          found
              .computeIfAbsent(
                  Batches.stream(batch), id -> new Leftover(id, began, new ArrayList<>()))
              .runs();
      // Entries skip the spool only once all before them are acknowledged.
      if (!runs.isEmpty() && runs.get(runs.size() - 1).lastSeq() + 1 != batch.getFirstSeq()) {
        runs.forEach(Run::release);
        runs.clear();
      }
      runs.add(register(segment, batch));
    }
    boolean whole = segment.size == segment.file.length();
    release(segment);
    return whole;
  }

  /** A segment holds one reference to itself for as long as runs may be added. */
  private Segment open(Path path) throws IOException {
    Segment segment = new Segment(path);
    segment.runs = 1;
    segments.add(segment);
    return segment;
  }

  private Run register(Segment segment, Batch batch) {
    int bytes = FRONT_BYTES + batch.getSerializedSize();
    long lastSeq = batch.getFirstSeq() + batch.getEntriesCount() - 1;
    Run run =
        new Run(
            this,
            segment,
            segment.size,
            bytes,
            batch.getFirstSeq(),
            lastSeq,
            batch.getCompleteThrough());
    segment.size += bytes;
    segment.runs++;
    segment.charged += Math.max(bytes, LEAST_RUN_BYTES);
    budget.add(Math.max(bytes, LEAST_RUN_BYTES));
    return run;
  }

  boolean hasRoomFor(StreamKind kind) {
    return budget.hasRoomFor(kind);
  }

  long usedBytes() {
    return budget.used();
  }

  /** Null if the disk would not take it; the entries then stay in memory. */
  synchronized @Nullable Run write(Batch batch) {
    byte[] body = batch.toByteArray();
    ByteBuffer framed = ByteBuffer.allocate(FRONT_BYTES + body.length);
    framed.putInt(body.length).putInt(checksum(body)).put(body);
    try {
      Segment segment = current;
      if (segment == null || segment.charged >= segmentBytes) {
        finishCurrent();
        segment =
            open(folder.resolve(String.format(Locale.ROOT, "%012d.spool%s", ++lastNumber, FORMAT)));
        current = segment;
      }
      segment.file.seek(segment.size);
      segment.file.write(framed.array());
      failing = false;
      return register(segment, batch);
    } catch (IOException e) {
      if (!failing) {
        Log.warn("The spool in " + folder + " cannot be written: " + e.getMessage());
      }
      failing = true;
      return null;
    }
  }

  private void finishCurrent() throws IOException {
    Segment finished = current;
    if (finished != null) {
      finished.file.getFD().sync();
      current = null;
      release(finished);
    }
  }

  private synchronized @Nullable Batch read(Segment segment, long offset) throws IOException {
    long left = segment.file.length() - offset - FRONT_BYTES;
    if (left < 0) {
      return null;
    }
    ByteBuffer front = ByteBuffer.allocate(FRONT_BYTES);
    segment.file.seek(offset);
    segment.file.readFully(front.array());
    int length = front.getInt();
    if (length <= 0 || length > Math.min(left, 2L * BlockHeader.MAX_BLOCK_BYTES)) {
      return null;
    }
    byte[] body = new byte[length];
    segment.file.readFully(body);
    try {
      return checksum(body) == front.getInt() ? Batch.parseFrom(body) : null;
    } catch (InvalidProtocolBufferException damageWithARightChecksum) {
      return null;
    }
  }

  private synchronized void release(Segment segment) {
    segment.runs--;
    if (segment.equals(current) && segment.runs == 1) {
      current = null;
      segment.runs = 0;
    }
    if (segment.runs == 0 && segments.remove(segment)) {
      budget.add(-segment.charged);
      try {
        segment.file.close();
        Files.delete(segment.path);
      } catch (IOException e) {
        Log.warn(segment.path + " is no longer needed, but cannot be deleted: " + e.getMessage());
      }
    }
  }

  private static int checksum(byte[] bytes) {
    CRC32C crc = new CRC32C();
    crc.update(bytes);
    return (int) crc.getValue();
  }

  @Override
  public synchronized void close() throws IOException {
    try (lock) {
      finishCurrent();
      for (Segment segment : segments) {
        segment.file.close();
      }
      segments.clear();
    }
  }
}
