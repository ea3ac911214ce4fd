package io.fabricwise.recorder.backup;

import com.google.common.io.MoreFiles;
import com.google.protobuf.ByteString;
import io.fabricwise.model.StreamKind;
import io.fabricwise.model.Times;
import io.fabricwise.recorder.store.StreamLog;
import io.fabricwise.recorder.streams.replica.Entries;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Gives a backup's packets oldest first, across devices. A store lets packets go in the order in
 * which they were written, during the restore and after it.
 */
final class PacketsByAge {
  /**
   * What fits the budget is written in this many slices of time, and a page is read for each it
   * spans.
   */
  private static final int SLICES = 32;

  interface Writer {
    void write(StreamLog log, Page page) throws IOException;
  }

  /** A page in the backup, and the end of the first of its blocks that has not been given yet. */
  private static final class Place {
    final Path file;
    final long offset;
    final int bytes;
    int given;
    long nextEnd;

    Place(Path file, long offset, int bytes, long nextEnd) {
      this.file = file;
      this.offset = offset;
      this.bytes = bytes;
      this.nextEnd = nextEnd;
    }
  }

  private final Map<StreamLog, Queue<Place>> places = new LinkedHashMap<>();
  private final NavigableMap<Long, Long> bytesBySecond = new TreeMap<>();

  void note(StreamLog log, Page page, Path file, long offset, int bytes) {
    page.entries()
        .forEach(block -> bytesBySecond.merge(endOf(block), (long) block.size(), Long::sum));
    places
        .computeIfAbsent(log, _ -> new ArrayDeque<>())
        .add(
            new Place(
                file,
                offset,
                bytes,
                page.entries().isEmpty() ? 0 : endOf(page.entries().getFirst())));
  }

  private static long endOf(ByteString block) {
    return Entries.coveredFrom(StreamKind.PACKETS, block) / Times.SECOND;
  }

  void forEach(long budgetBytes, Writer writer) throws IOException {
    for (long through : sliceEnds(budgetBytes)) {
      for (Map.Entry<StreamLog, Queue<Place>> stream : places.entrySet()) {
        give(stream.getKey(), stream.getValue(), through, writer);
      }
    }
  }

  private NavigableSet<Long> sliceEnds(long budgetBytes) {
    long kept =
        Math.min(budgetBytes, bytesBySecond.values().stream().mapToLong(Long::longValue).sum());
    NavigableSet<Long> ends = new TreeSet<>(Set.of(Long.MAX_VALUE));
    long newer = 0;
    for (Map.Entry<Long, Long> second : bytesBySecond.descendingMap().entrySet()) {
      if (ends.size() <= SLICES && newer >= kept / SLICES * ends.size()) {
        ends.add(second.getKey());
      }
      newer += second.getValue();
    }
    return ends;
  }

  private static void give(StreamLog log, Queue<Place> pages, long through, Writer writer)
      throws IOException {
    for (Place place; (place = pages.peek()) != null && place.nextEnd <= through; ) {
      Page page =
          Page.decode(MoreFiles.asByteSource(place.file).slice(place.offset, place.bytes).read());
      List<ByteString> blocks = page.entries();
      int from = place.given;
      while (place.given < blocks.size() && endOf(blocks.get(place.given)) <= through) {
        place.given++;
      }
      writer.write(
          log,
          new Page(
              page.incarnation(),
              page.kind(),
              page.firstSeq() + from,
              page.expiredFrom(),
              page.expiredBefore(),
              blocks.subList(from, place.given),
              0,
              0));
      if (place.given < blocks.size()) {
        place.nextEnd = endOf(blocks.get(place.given));
      } else {
        pages.remove();
      }
    }
  }
}
