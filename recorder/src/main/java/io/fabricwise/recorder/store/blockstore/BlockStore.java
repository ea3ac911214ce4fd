package io.fabricwise.recorder.store.blockstore;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.fabricwise.recorder.store.blockstore.BlockStoreException.Kind;
import io.fabricwise.recorder.store.blockstore.Key.Section;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.CompactRangeOptions;
import org.rocksdb.CompressionType;
import org.rocksdb.DBOptions;
import org.rocksdb.DbPath;
import org.rocksdb.FlushOptions;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.LRUCache;
import org.rocksdb.MutableColumnFamilyOptions;
import org.rocksdb.Options;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.RocksObject;
import org.rocksdb.Slice;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/**
 * Sealed data, in RocksDB, which verifies a checksum on every read. Its write-ahead log is off,
 * since the journal holds whatever has not been flushed. Safe for many threads.
 */
public final class BlockStore implements AutoCloseable {
  /** The decoded form of a value. It must not change. */
  public interface Cached {
    int heapBytes();
  }

  private interface Call<T extends @Nullable Object> {
    T run() throws RocksDBException;
  }

  private static final int PIECE_BYTES = 256 << 10;

  /** A busy node flushes every few seconds, and would else keep a million files. */
  private static final int FLUSHES_IN_A_FILE = 16;

  private static final int FLUSHES_WITH_OWN_FILES = 256;

  private final List<RocksObject> owned = new ArrayList<>();
  private final List<ColumnFamilyHandle> sections = new ArrayList<>();
  private final List<ColumnFamilyDescriptor> described;
  private final RocksDB db;
  private final WriteOptions unlogged;
  private final CompactRangeOptions compaction;
  private final Decoded cache;
  private final AtomicLong replacements = new AtomicLong();
  private final AtomicLong flushes = new AtomicLong();
  // A native call on a closed database would end the process.
  private final ReentrantReadWriteLock closing = new ReentrantReadWriteLock();
  private boolean closed;

  public enum Mode {
    /** Only for folders without data: RocksDB deletes every table that it does not know. */
    CREATE,
    OPEN,
    /** Changes no table, even if it has lost track of some. */
    READ_ONLY
  }

  /** Counts get a folder of their own, so that their share of the disk can be seen. */
  public BlockStore(Path directory, Path countsDirectory, long cacheBytes, Mode mode) {
    if (mode != Mode.CREATE && Files.notExists(directory.resolve("CURRENT"))) {
      throw new BlockStoreException(
          Kind.DAMAGED, directory.resolve("CURRENT") + " is missing", null);
    }
    NativeLibrary.load();
    cache = new Decoded(cacheBytes);
    unlogged = own(new WriteOptions().setDisableWAL(true));
    compaction =
        own(new CompactRangeOptions())
            .setExclusiveManualCompaction(false)
            .setBottommostLevelCompaction(
                CompactRangeOptions.BottommostLevelCompaction.kForceOptimized);
    LRUCache nativeCache = own(new LRUCache(cacheBytes / 4));
    described =
        Arrays.stream(Section.values()).map(section -> describe(section, nativeCache)).toList();
    for (Section counts : List.of(Section.COUNTS, Section.ARCHIVES)) {
      described
          .get(counts.ordinal())
          .getOptions()
          .setCfPaths(List.of(new DbPath(countsDirectory, Long.MAX_VALUE)));
    }
    DBOptions options =
        own(new DBOptions())
            .setCreateIfMissing(mode == Mode.CREATE)
            .setCreateMissingColumnFamilies(mode == Mode.CREATE)
            .setAtomicFlush(true)
            .setAvoidFlushDuringShutdown(true)
            .setAllowFAllocate(false)
            .setMaxBackgroundJobs(4)
            .setMaxOpenFiles(OpenFiles.forTables())
            .setBytesPerSync(1 << 20)
            .setInfoLogLevel(InfoLogLevel.WARN_LEVEL)
            .setKeepLogFileNum(2);
    try {
      List<ColumnFamilyDescriptor> descriptors =
          mode == Mode.CREATE || hasArchives(directory)
              ? described
              : described.subList(0, Section.ARCHIVES.ordinal());
      db =
          own(
              mode == Mode.READ_ONLY
                  ? RocksDB.openReadOnly(options, directory.toString(), descriptors, sections)
                  : RocksDB.open(options, directory.toString(), descriptors, sections));
    } catch (RocksDBException failure) {
      owned.reversed().forEach(RocksObject::close);
      // A manifest that has been cut short lacks some of the sections.
      if (String.valueOf(failure.getMessage()).contains("Column family not found")) {
        throw new BlockStoreException(
            Kind.DAMAGED, "the MANIFEST in " + directory + " is cut short", failure);
      }
      throw BlockStoreException.of("cannot open " + directory, failure, Kind.DAMAGED);
    }
    owned.addAll(sections);
  }

  private boolean hasArchives(Path directory) throws RocksDBException {
    byte[] name = described.get(Section.ARCHIVES.ordinal()).getName();
    try (Options options = new Options()) {
      return RocksDB.listColumnFamilies(options, directory.toString()).stream()
          .anyMatch(each -> Arrays.equals(each, name));
    }
  }

  /** Before other threads use it. No release from before version 7 can open it afterwards. */
  public void addMissingSections() {
    for (ColumnFamilyDescriptor missing : described.subList(sections.size(), described.size())) {
      run(() -> sections.add(own(db.createColumnFamily(missing))));
    }
  }

  private <T extends RocksObject> T own(T object) {
    owned.add(object);
    return object;
  }

  private ColumnFamilyDescriptor describe(Section section, LRUCache nativeCache) {
    // Blocks go to blob files, which compaction does not rewrite.
    boolean blocks =
        section == Section.STATE || section == Section.ARCHIVES || section == Section.COUNTS;
    ColumnFamilyOptions options =
        own(new ColumnFamilyOptions())
            .setWriteBufferSize(64 << 20)
            .setMaxWriteBufferNumber(3)
            .setCompressionType(CompressionType.NO_COMPRESSION)
            .setEnableBlobFiles(blocks)
            .setMinBlobSize(256)
            .setLevel0FileNumCompactionTrigger(blocks ? FLUSHES_IN_A_FILE : 4)
            .setLevel0SlowdownWritesTrigger(4 * FLUSHES_IN_A_FILE)
            .setLevel0StopWritesTrigger(6 * FLUSHES_IN_A_FILE)
            .setTableFormatConfig(
                new BlockBasedTableConfig()
                    .setBlockCache(nativeCache)
                    .setFilterPolicy(own(new BloomFilter(10))));
    byte[] name =
        section == Section.MANIFESTS
            ? RocksDB.DEFAULT_COLUMN_FAMILY
            : section.name().getBytes(UTF_8);
    return new ColumnFamilyDescriptor(name, options);
  }

  private ColumnFamilyHandle section(Key.Type type) {
    return sections.get(type.section.ordinal());
  }

  public void put(Key key, byte[] value) {
    run(() -> db.put(section(key.type()), unlogged, key.bytes(), value));
  }

  /** Puts a value in the place of one that readers may have cached. */
  public void replace(Key key, byte[] value) {
    put(key, value);
    replacements.incrementAndGet();
    cache.forget(List.of(key));
  }

  public byte @Nullable [] find(Key key) {
    return call(() -> db.get(section(key.type()), key.bytes()));
  }

  /** Reads past the cache. */
  public byte[] get(Key key) {
    byte[] value = find(key);
    if (value == null) {
      throw new BlockStoreException(key + " is missing", null);
    }
    return value;
  }

  /** Reads through the cache. A key always takes the same decoder. */
  @SuppressWarnings("unchecked")
  public <T extends Cached> T get(Key key, Function<byte[], T> decoder) {
    Cached value = cache.find(key);
    if (value == null) {
      long before = replacements.get();
      value = decoder.apply(get(key));
      cache.put(key, value);
      // An unswept block must not stay: its entries would outlive their removals.
      if (replacements.get() != before) {
        cache.forget(List.of(key));
      }
    }
    return (T) value;
  }

  public List<byte[]> all(Key.Type type) {
    List<byte[]> values = new ArrayList<>();
    forEach(type, values::add);
    return values;
  }

  public void forEach(Key.Type type, Consumer<byte[]> visitor) {
    call(
        Kind.UNREADABLE,
        () -> {
          try (RocksIterator each = db.newIterator(section(type))) {
            each.seek(new Key(type, 0, 0).bytes());
            for (; each.isValid() && each.key()[0] == type.ordinal(); each.next()) {
              visitor.accept(each.value());
            }
            each.status();
          }
          return true;
        });
  }

  /**
   * Makes these changes all at once, and saves them with everything that was put before. Deleting a
   * manifest deletes all the values of its stream.
   */
  public void flush(Map<Key, byte[]> puts, List<Key> deletes) {
    run(
        () -> {
          try (WriteBatch batch = new WriteBatch();
              FlushOptions waiting = new FlushOptions().setWaitForFlush(true)) {
            for (Key key : deletes) {
              batch.delete(section(key.type()), key.bytes());
              if (key.type() == Key.Type.MANIFEST) {
                deleteStream(batch, key.stream());
              }
            }
            for (Map.Entry<Key, byte[]> put : puts.entrySet()) {
              batch.put(section(put.getKey().type()), put.getKey().bytes(), put.getValue());
            }
            db.write(unlogged, batch);
            db.flush(waiting.setAllowWriteStall(true), sections);
          }
          if (flushes.incrementAndGet() == FLUSHES_WITH_OWN_FILES) {
            shareBlobFiles();
          }
        });
    cache.forget(deletes);
  }

  /** Blocks then wait in tables, where damage would cost a refill, until those are compacted. */
  private void shareBlobFiles() throws RocksDBException {
    for (Section lasting : List.of(Section.STATE, Section.ARCHIVES)) {
      db.setOptions(
          sections.get(lasting.ordinal()),
          MutableColumnFamilyOptions.builder().setBlobFileStartingLevel(1).build());
    }
  }

  private void deleteStream(WriteBatch batch, int stream) throws RocksDBException {
    for (Key.Type type : Key.Type.values()) {
      batch.deleteRange(
          section(type), new Key(type, stream, 0).bytes(), new Key(type, stream + 1, 0).bytes());
    }
  }

  /**
   * Reads all of a stream's values of one type from their files, and throws if one is damaged.
   *
   * @param pace is told the size of each piece, and may wait
   */
  public void verify(Key.Type type, int stream, IntConsumer pace) {
    byte[] end = new Key(type, stream + 1, 0).bytes();
    for (byte[] next = new Key(type, stream, 0).bytes(); next != null; ) {
      byte[] from = next;
      Piece piece = call(() -> readPiece(type, from, end));
      pace.accept(piece.bytes);
      next = piece.next;
    }
  }

  private static final class Piece {
    int bytes;
    byte @Nullable [] next;
  }

  private Piece readPiece(Key.Type type, byte[] from, byte[] end) throws RocksDBException {
    try (Slice bound = new Slice(end);
        ReadOptions options = new ReadOptions().setFillCache(false).setIterateUpperBound(bound);
        RocksIterator each = db.newIterator(section(type), options)) {
      Piece piece = new Piece();
      for (each.seek(from); each.isValid() && piece.bytes < PIECE_BYTES; each.next()) {
        piece.bytes += each.value().length;
      }
      each.status();
      piece.next = each.isValid() ? each.key() : null;
      return piece;
    }
  }

  /**
   * Compacts a section, so that the files of deleted values go. A blob file goes only when all of
   * it is dead, so once a quarter of the section is, the live blocks are moved to new files.
   *
   * @param spareBytes the disk that may be used meanwhile
   * @param pressed whether any gain is worth moving them
   */
  public boolean reclaim(Section section, long spareBytes, boolean pressed) {
    ColumnFamilyHandle handle = sections.get(section.ordinal());
    return call(
        Kind.DAMAGED,
        () -> {
          if (db.getLongProperty(handle, "rocksdb.live-sst-files-size") > spareBytes) {
            return false;
          }
          db.compactRange(handle, null, null, compaction);
          long all = db.getLongProperty(handle, "rocksdb.live-blob-file-size");
          long dead = db.getLongProperty(handle, "rocksdb.live-blob-file-garbage-size");
          if (dead <= (pressed ? 0 : all / 4)) {
            return true;
          } else if (all - dead >= spareBytes) {
            return false;
          }
          db.setOptions(handle, movingBlobs(true));
          try {
            db.compactRange(handle, null, null, compaction);
          } finally {
            db.setOptions(handle, movingBlobs(false));
          }
          return true;
        });
  }

  private static MutableColumnFamilyOptions movingBlobs(boolean on) {
    return MutableColumnFamilyOptions.builder()
        .setEnableBlobGarbageCollection(on)
        .setBlobGarbageCollectionAgeCutoff(1)
        .build();
  }

  /** Makes a {@link #reclaim} fail, now or later, so that a stop need not wait for it. */
  public void stopReclaiming() {
    run(() -> compaction.setCanceled(true));
  }

  /** The size of a section's files. */
  public long diskBytes(Section section) {
    ColumnFamilyHandle handle = sections.get(section.ordinal());
    return call(
        () ->
            db.getLongProperty(handle, "rocksdb.live-sst-files-size")
                + db.getLongProperty(handle, "rocksdb.live-blob-file-size"));
  }

  private interface Action {
    void run() throws RocksDBException;
  }

  private void run(Action write) {
    call(
        Kind.DAMAGED,
        () -> {
          write.run();
          return true;
        });
  }

  private <T extends @Nullable Object> T call(Call<T> read) {
    return call(Kind.UNREADABLE, read);
  }

  @CanIgnoreReturnValue
  private <T extends @Nullable Object> T call(Kind ifDamaged, Call<T> call) {
    closing.readLock().lock();
    try {
      if (closed) {
        throw new BlockStoreException(Kind.ENVIRONMENT, "the store is closed", null);
      }
      return call.run();
    } catch (RocksDBException failure) {
      throw BlockStoreException.of("sealed data", failure, ifDamaged);
    } finally {
      closing.readLock().unlock();
    }
  }

  /** Drops whatever has not been flushed. */
  @Override
  public void close() {
    closing.writeLock().lock();
    try {
      closed = true;
      owned.reversed().forEach(RocksObject::close);
    } finally {
      closing.writeLock().unlock();
    }
  }
}
