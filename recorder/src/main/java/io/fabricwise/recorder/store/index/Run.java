package io.fabricwise.recorder.store.index;

import io.fabricwise.model.Spelling;
import io.fabricwise.model.codec.Wire;
import io.fabricwise.recorder.store.block.Compression;
import io.fabricwise.recorder.store.blockstore.BlockStore;
import io.fabricwise.recorder.store.blockstore.Key;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntConsumer;
import java.util.function.LongConsumer;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import org.roaringbitmap.RoaringBitmap;

/**
 * The sorted postings of a span of rows: one column after another, cut into pages. This is the
 * header, which has the first posting of each page. Immutable.
 */
final class Run implements BlockStore.Cached {
  static final int PAGE_POSTINGS = 512;

  private static final LongList EVERY_POSTING = LongList.of(0, Long.MAX_VALUE - 1);
  private static final LongList EVERY_PREFIX =
      LongList.of(Terms.V4 << Terms.OFFSET_BITS, Long.MAX_VALUE - 1);

  record Page(long[] postings) implements BlockStore.Cached {
    /** Steps between codes, and then steps between offsets. A step drops its low zero bits. */
    static byte[] encode(long[] postings, int count) {
      Wire.Out out = new Wire.Out(4 * count + 16);
      out.unsigned(count);
      long code = 0;
      for (int i = 0; i < count; i++) {
        long step = (postings[i] >>> Terms.OFFSET_BITS) - code;
        int zeros = Math.min(7, Long.numberOfTrailingZeros(step) / 2);
        out.unsigned(step == 0 ? 0 : (step >> (2 * zeros)) << 3 | zeros);
        code += step;
      }
      int offset = 0;
      for (int i = 0; i < count; i++) {
        out.signed(Terms.offset(postings[i]) - offset);
        offset = Terms.offset(postings[i]);
      }
      return out.toBytes();
    }

    static Page decode(byte[] compressed) {
      Wire.In in = new Wire.In(Compression.expand(compressed));
      long[] postings = new long[in.count()];
      long code = 0;
      for (int i = 0; i < postings.length; i++) {
        long step = in.unsigned();
        code += (step >> 3) << (2 * (step & 7));
        postings[i] = code << Terms.OFFSET_BITS;
      }
      long offset = 0;
      for (int i = 0; i < postings.length; i++) {
        offset += in.signed();
        postings[i] |= offset;
      }
      return new Page(postings);
    }

    @Override
    public int heapBytes() {
      return 32 + 8 * postings.length;
    }
  }

  /** One probe's ranges in one column, and how many page boundaries they cross. */
  private record Search(int column, LongList ranges, int crossings) {}

  private final BlockStore blockStore;
  private final RunId id;
  private final int[] columns;
  private final int[] starts;
  private final long[] prefixLengths;
  private final long[] fences;

  /** False if release 0.1.0 may have made it, which gave an entry's missing address no postings. */
  private final boolean addressed;

  private final Map<String, RoaringBitmap> unaddressed = new ConcurrentHashMap<>(0);

  Run(BlockStore blockStore, RunId id, byte[] header) {
    this.blockStore = blockStore;
    this.id = id;
    Wire.In in = new Wire.In(header);
    columns = new int[in.count()];
    fences = new long[in.count()];
    starts = new int[columns.length + 1];
    prefixLengths = new long[columns.length];
    for (int i = 0; i < columns.length; i++) {
      columns[i] = (int) in.signed();
      starts[i + 1] = starts[i] + in.upTo(fences.length * PAGE_POSTINGS - starts[i]);
      prefixLengths[i] = in.unsigned();
    }
    Arrays.setAll(fences, _ -> in.unsigned());
    addressed = in.remaining() > 0;
  }

  @Override
  public int heapBytes() {
    return 128 + 16 * columns.length + 8 * fences.length;
  }

  /** About how many rows the relation has here: the size of its largest column. */
  int rowsOf(int relation) {
    int most = 0;
    for (int i = 0; i < columns.length; i++) {
      if (Terms.relationOf(columns[i]) == relation) {
        most = Math.max(most, starts[i + 1] - starts[i]);
      }
    }
    return most;
  }

  boolean has(Probe probe) {
    LongList seqs = new LongArrayList();
    find(List.of(probe), seqs::add);
    return !seqs.isEmpty();
  }

  /** Gives, in order, the seqs that pass every probe, and some that pass only the narrowest. */
  void find(List<Probe> probes, LongConsumer found) {
    List<Search> searches = new ArrayList<>(probes.size());
    for (Probe probe : probes) {
      int column = Arrays.binarySearch(columns, probe.column());
      if (column < 0) {
        return;
      }
      LongList ranges = probe.ranges(prefixLengths[column]);
      int crossings = 0;
      for (int i = 0; probes.size() > 1 && i < ranges.size(); i += 2) {
        crossings += pageOf(column, ranges.getLong(i + 1)) - pageOf(column, ranges.getLong(i));
      }
      searches.add(new Search(column, ranges, crossings));
    }
    searches.sort(Comparator.comparingInt(Search::crossings));
    IntArrayList offsets = new IntArrayList();
    scan(searches.getFirst(), offsets::add);
    Arrays.sort(offsets.elements(), 0, offsets.size());
    // Reading a page costs about as much as reading a row and finding that it does not match.
    for (int i = 1; i < searches.size() && searches.get(i).crossings() + 1 < offsets.size(); i++) {
      offsets = narrow(offsets, searches.get(i));
    }
    report(offsets, found);
  }

  /** Gives the seqs of all the rows of the relation that this column belongs to, in order. */
  void findAll(int anyColumn, LongConsumer found) {
    IntArrayList offsets = new IntArrayList();
    for (int column = 0; column < columns.length; column++) {
      if (Terms.sameRelation(columns[column], anyColumn)) {
        scan(new Search(column, EVERY_POSTING, 0), offsets::add);
      }
    }
    Arrays.sort(offsets.elements(), 0, offsets.size());
    report(offsets, found);
  }

  /** Gives the entries of a switch's table that may match any address, and no probe would find. */
  void findUnaddressed(String relation, LongConsumer found) {
    if (!addressed && !Spelling.addressesOf(relation).isEmpty()) {
      for (int offset : unaddressed.computeIfAbsent(relation, this::lackingAnAddress)) {
        found.accept(id.firstSeq() + offset);
      }
    }
  }

  private RoaringBitmap lackingAnAddress(String relation) {
    RoaringBitmap rows = new RoaringBitmap();
    findAll(Terms.column(relation, Terms.NO_FIELD), seq -> rows.add((int) (seq - id.firstSeq())));
    RoaringBitmap sound = withAPrefixIn(Terms.column(relation, "dst"));
    if (KeyColumns.matchesSources(relation)) {
      sound.and(withAPrefixIn(Terms.column(relation, "src")));
    }
    return RoaringBitmap.andNot(rows, sound);
  }

  private RoaringBitmap withAPrefixIn(int columnId) {
    RoaringBitmap offsets = new RoaringBitmap();
    int column = Arrays.binarySearch(columns, columnId);
    if (column >= 0) {
      scan(new Search(column, EVERY_PREFIX, 0), offsets::add);
    }
    return offsets;
  }

  private void report(IntArrayList offsets, LongConsumer found) {
    for (int i = 0; i < offsets.size(); i++) {
      if (i == 0 || offsets.getInt(i) != offsets.getInt(i - 1)) {
        found.accept(id.firstSeq() + offsets.getInt(i));
      }
    }
  }

  private IntArrayList narrow(IntArrayList offsets, Search search) {
    IntArrayList both = new IntArrayList();
    scan(
        search,
        offset -> {
          if (Arrays.binarySearch(offsets.elements(), 0, offsets.size(), offset) >= 0) {
            both.add(offset);
          }
        });
    Arrays.sort(both.elements(), 0, both.size());
    return both;
  }

  private void scan(Search search, IntConsumer offsets) {
    int column = search.column();
    int opened = -1;
    long[] postings = {};
    for (int i = 0; i < search.ranges().size(); i += 2) {
      long first = search.ranges().getLong(i);
      long last = search.ranges().getLong(i + 1);
      for (int page = pageOf(column, first), end = pageOf(column, last); page <= end; page++) {
        if (page != opened) {
          postings = blockStore.get(id.page(page), Page::decode).postings();
          opened = page;
        }
        int to = endInPage(column, page);
        int at = placeOf(postings, startInPage(column, page), to, first);
        for (; at < to && postings[at] <= last; at++) {
          offsets.accept(Terms.offset(postings[at]));
        }
      }
    }
  }

  private int startInPage(int column, int page) {
    return Math.max(0, starts[column] - page * PAGE_POSTINGS);
  }

  private int endInPage(int column, int page) {
    return Math.min(PAGE_POSTINGS, starts[column + 1] - page * PAGE_POSTINGS);
  }

  private int firstPage(int column) {
    return starts[column] / PAGE_POSTINGS;
  }

  private int lastPage(int column) {
    return (starts[column + 1] - 1) / PAGE_POSTINGS;
  }

  // The fence of a column's first page may belong to the column before it.
  private int pageOf(int column, long posting) {
    return placeOf(fences, firstPage(column) + 1, lastPage(column) + 1, posting + 1) - 1;
  }

  /** Where the value is in {@code sorted[from, to)}, or would go. */
  private static int placeOf(long[] sorted, int from, int to, long value) {
    int index = Arrays.binarySearch(sorted, from, to, value);
    return index < 0 ? -index - 1 : index;
  }

  List<Key> keys() {
    List<Key> keys = new ArrayList<>(List.of(id.header()));
    IntStream.range(0, fences.length).mapToObj(id::page).forEach(keys::add);
    return keys;
  }

  /** Writes one run in place of consecutive ones, a column at a time, leaving out some seqs. */
  static void merge(List<Run> runs, RunId merged, LongPredicate dropped) {
    RunWriter writer = new RunWriter(runs.getFirst().blockStore, merged);
    LongArrayList postings = new LongArrayList();
    List<Cursor> cursors = runs.stream().map(run -> run.new Cursor()).toList();
    for (int column :
        runs.stream()
            .flatMapToInt(run -> Arrays.stream(run.columns))
            .distinct()
            .sorted()
            .toArray()) {
      postings.clear();
      for (Cursor cursor : cursors) {
        cursor.copyColumn(column, merged.firstSeq(), postings);
      }
      postings.removeIf((long posting) -> dropped.test(merged.firstSeq() + Terms.offset(posting)));
      if (!postings.isEmpty()) {
        writer.addColumn(column, postings);
      }
    }
    writer.finish(runs.stream().allMatch(run -> run.addressed));
  }

  /** Reads the columns in order, past the cache. Many small ones share a page. */
  private final class Cursor {
    private int opened = -1;
    private long[] postings = {};

    void copyColumn(int columnId, long firstSeq, LongArrayList into) {
      int column = Arrays.binarySearch(columns, columnId);
      if (column < 0) {
        return;
      }
      for (int page = firstPage(column); page <= lastPage(column); page++) {
        if (page != opened) {
          postings = Page.decode(blockStore.get(id.page(page))).postings();
          opened = page;
        }
        for (int at = startInPage(column, page); at < endInPage(column, page); at++) {
          into.add(postings[at] + id.firstSeq() - firstSeq);
        }
      }
    }
  }
}
