package io.fabricwise.agent;

import static io.fabricwise.model.Checks.require;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.fabricwise.client.access.PrivateFiles;
import io.fabricwise.model.StreamId;
import io.fabricwise.model.StreamKind;
import io.fabricwise.wire.Batch;
import io.fabricwise.wire.SpoolNote;
import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Batches that could not be sent, in append-only files of which each is deleted when all its
 * batches are acknowledged. Nothing here counts as saved, so files are synced only when they are
 * finished, which keeps a crash from leaving a hole.
 */
final class Spool implements AutoCloseable {
  private static final String FORMAT = "1";
  private static final Pattern FILE_NAME = Pattern.compile("(\\d{12})\\.spool(\\d+)");

  /** An empty file with this ending names a stream whose marks would pass entries that are lost. */
  private static final String UNMARKED = ".unmarked";

  /** No entry takes less, so this bounds how many a damaged stretch can have held. */
  private static final int LEAST_ENTRY_BYTES = 8;

  /** A run costs at least this much of the budget, which so bounds the runs held in memory too. */
  private static final int LEAST_RUN_BYTES = 512;

  private final Path folder;
  private final SpoolLock lock;
  private final Budget budget;
  private final long segmentBytes;
  private final Set<Segment> segments = new LinkedHashSet<>();
  private @Nullable Segment current;
  private long lastNumber;
  private boolean failing;

  /** Files with damage, which explain the holes in leftovers for as long as any are unsent. */
  private final List<Segment> damaged = new ArrayList<>();

  private int leftoverRuns;

  private static final class Segment {
    final SpoolFile file;
    final boolean leftover;
    long size;
    long charged;
    int runs;

    Segment(Path path, boolean leftover) throws IOException {
      this.file = new SpoolFile(path);
      this.leftover = leftover;
    }
  }

  /** Consecutive entries of one stream, on disk. Earlier releases wrote no note. */
  record Run(
      Spool spool,
      Segment segment,
      long offset,
      int bytes,
      long firstSeq,
      long lastSeq,
      long mark,
      Span span,
      @Nullable SpoolNote note) {
    /** Null if it is damaged. */
    @Nullable Batch read() throws IOException {
      synchronized (spool) {
        return segment.file.read(offset);
      }
    }

    void release() {
      spool.releaseRun(segment);
    }
  }

  /**
   * What an earlier process left of one stream. Entries that were acknowledged from memory leave
   * holes between the runs, and so does damage.
   *
   * @param mostDamaged how many entries the folder's visible damage can have cost
   */
  record Leftover(
      StreamId stream, long began, List<Run> runs, long mostDamaged, boolean marksWithheld) {}

  /** A folder that has served two clusters may hold one stream's id from two writers. */
  private record Writer(StreamId stream, long began) {}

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
    this.lock = SpoolLock.take(folder);
  }

  private List<Path> list() throws IOException {
    try (Stream<Path> listing = Files.list(folder)) {
      return listing.sorted().toList();
    }
  }

  /** Refuses leftovers that were meant for another cluster. Call it before {@link #recover}. */
  synchronized void dedicateTo(String cluster) throws IOException {
    String named = lock.cluster();
    if (!cluster.isEmpty() && !cluster.equals(named)) {
      require(
          named.isEmpty()
              || list().stream()
                  .noneMatch(path -> FILE_NAME.matcher(path.getFileName().toString()).matches()),
          "%s holds records for the cluster %s, and this is %s. Give this agent another folder,"
              + " or delete %s to send them here",
          folder,
          named,
          cluster,
          lock.path);
      lock.nameCluster(cluster);
    }
  }

  /** Reads the folder. Call it once, before anything is written. If it throws, all is kept. */
  synchronized List<Leftover> recover() throws IOException {
    Map<Writer, List<Run>> runs = new LinkedHashMap<>();
    Set<Path> unmarked = new TreeSet<>();
    long damagedBytes = 0;
    for (Path path : list()) {
      Matcher name = FILE_NAME.matcher(path.getFileName().toString());
      if (name.matches()) {
        lastNumber = Long.parseLong(name.group(1));
        damagedBytes += recover(open(path, true), runs);
      } else if (path.toString().endsWith(UNMARKED)) {
        unmarked.add(path);
      }
    }
    List<Leftover> found = new ArrayList<>();
    for (Map.Entry<Writer, List<Run>> left : runs.entrySet()) {
      StreamId id = left.getKey().stream();
      long began = left.getKey().began();
      boolean withheld = unmarked.remove(unmarkedFile(id));
      found.add(
          new Leftover(id, began, left.getValue(), damagedBytes / LEAST_ENTRY_BYTES, withheld));
    }
    for (Path spent : unmarked) {
      Files.delete(spent);
    }
    for (Segment segment : List.copyOf(segments)) {
      if (leftoverRuns == 0 || !damaged.contains(segment)) {
        release(segment);
      }
    }
    return found;
  }

  /** Returns how many of the file's bytes are no batch. */
  private long recover(Segment segment, Map<Writer, List<Run>> runs) throws IOException {
    long damagedBytes = 0;
    for (long end = segment.file.length(); segment.size < end; ) {
      Batch batch = segment.file.read(segment.size);
      if (batch == null) {
        long next = segment.file.skipDamage(segment.size);
        Log.warn(
            "%s is torn or damaged from byte %d to %d"
                .formatted(segment.file.path, segment.size, next));
        damagedBytes += next - segment.size;
        segment.size = next;
      } else {
        Writer writer = new Writer(Batches.stream(batch), batch.getBegan());
        runs.computeIfAbsent(writer, unused -> new ArrayList<>()).add(register(segment, batch));
        leftoverRuns++;
      }
    }
    if (damagedBytes > 0) {
      damaged.add(segment);
    }
    return damagedBytes;
  }

  /** A segment holds one reference to itself for as long as runs may be added. */
  private Segment open(Path path, boolean leftover) throws IOException {
    Segment segment = new Segment(path, leftover);
    segment.runs = 1;
    segments.add(segment);
    return segment;
  }

  private Run register(Segment segment, Batch batch) {
    int bytes = SpoolFile.sizeOf(batch);
    Run run =
        new Run(
            this,
            segment,
            segment.size,
            bytes,
            batch.getFirstSeq(),
            Batches.lastSeq(batch),
            batch.getCompleteThrough(),
            Span.of(Batches.stream(batch).kind(), batch.getEntriesList()),
            batch.hasSpoolNote() ? batch.getSpoolNote() : null);
    segment.size += bytes;
    segment.runs++;
    segment.charged += Math.max(bytes, LEAST_RUN_BYTES);
    budget.add(Math.max(bytes, LEAST_RUN_BYTES));
    return run;
  }

  /**
   * Tells the next process, which may no longer find the damage, not to send the stream's marks.
   */
  synchronized void withholdMarks(StreamId stream) throws IOException {
    try (FileOutputStream file =
        new FileOutputStream(PrivateFiles.ensure(unmarkedFile(stream)).toFile())) {
      file.getFD().sync();
    }
  }

  // A device's name may be too long for a file's.
  private Path unmarkedFile(StreamId stream) {
    return folder.resolve(UUID.nameUUIDFromBytes(stream.toString().getBytes(UTF_8)) + UNMARKED);
  }

  boolean hasRoomFor(StreamKind kind) {
    return budget.hasRoomFor(kind);
  }

  long usedBytes() {
    return budget.used();
  }

  /** Null if the disk would not take it; the entries then stay in memory. */
  synchronized @Nullable Run write(Batch batch) {
    try {
      Segment segment = current;
      if (segment == null || segment.charged >= segmentBytes) {
        finishCurrent();
        String name = String.format(Locale.ROOT, "%012d.spool%s", ++lastNumber, FORMAT);
        segment = open(folder.resolve(name), false);
        current = segment;
      }
      segment.file.write(segment.size, batch);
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
      finished.file.sync();
      current = null;
      release(finished);
    }
  }

  private synchronized void releaseRun(Segment segment) {
    release(segment);
    if (segment.leftover && --leftoverRuns == 0) {
      damaged.forEach(this::release);
    }
  }

  private void release(Segment segment) {
    segment.runs--;
    if (segment.equals(current) && segment.runs == 1) {
      current = null;
      segment.runs = 0;
    }
    if (segment.runs == 0 && segments.remove(segment)) {
      budget.add(-segment.charged);
      try {
        segment.file.close();
        Files.delete(segment.file.path);
      } catch (IOException e) {
        Log.warn(
            segment.file.path + " is no longer needed, but cannot be deleted: " + e.getMessage());
      }
    }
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
