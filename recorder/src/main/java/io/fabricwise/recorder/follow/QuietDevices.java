package io.fabricwise.recorder.follow;

import io.fabricwise.model.RecordId;
import io.fabricwise.model.Relations;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.codec.RecordCodec;
import io.fabricwise.model.codec.Wire;
import io.fabricwise.model.history.Coverage;
import io.fabricwise.model.history.History;
import io.fabricwise.model.history.Lookup;
import io.fabricwise.model.history.Reason;
import io.fabricwise.recorder.store.Allowance;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Whole copies, by id, of the devices in which proofs keep ending: the inventory, and the apps and
 * repositories that write little. Each question cites other records of them, so no cache of single
 * records helps, and each level of a proof would cost a round.
 *
 * <p>Records stay encoded, in pages, so the collector has next to nothing to trace. Any thread may
 * look one up, and one thread loads.
 */
final class QuietDevices {
  private static final int PAGE_RECORDS = 1024;

  /** Consecutive records. One that was not found takes no bytes. */
  private record Page(byte[] bytes, int[] starts) {
    static Page of(List<Lookup<StateRecord>> records) {
      Wire.Out out = new Wire.Out();
      int[] starts = new int[records.size() + 1];
      for (int i = 0; i < records.size(); i++) {
        if (records.get(i) instanceof Lookup.Found<StateRecord>(StateRecord record)) {
          byte[] encoded = RecordCodec.encode(record);
          out.raw(encoded, 0, encoded.length);
        }
        starts[i + 1] = out.size();
      }
      return new Page(out.toBytes(), starts);
    }

    Page without(RecordId first, Predicate<RecordId> removed) {
      Wire.Out out = new Wire.Out();
      int[] left = new int[starts.length];
      for (int i = 0; i + 1 < starts.length; i++) {
        if (starts[i] < starts[i + 1] && !removed.test(first.withSeq(first.seq() + i))) {
          out.raw(bytes, starts[i], starts[i + 1] - starts[i]);
        }
        left[i + 1] = out.size();
      }
      return out.size() == bytes.length ? this : new Page(out.toBytes(), left);
    }

    long heapBytes() {
      return bytes.length + (long) Integer.BYTES * starts.length;
    }
  }

  /** One incarnation's. Threads may race on the misses, since they only decide when to read. */
  private static final class Copy {
    final long incarnation;
    final long firstMissedAt;
    final long seqThen;
    int misses;
    volatile Page[] pages = new Page[0];

    Copy(long incarnation, long seqThen, long firstMissedAt) {
      this.incarnation = incarnation;
      this.seqThen = seqThen;
      this.firstMissedAt = firstMissedAt;
    }

    Copy without(String device, Predicate<RecordId> removed) {
      Page[] left = pages.clone();
      Arrays.setAll(left, number -> left[number].without(firstOf(device, number), removed));
      Copy thinned = new Copy(incarnation, seqThen, firstMissedAt);
      thinned.pages = left;
      return thinned;
    }

    RecordId firstOf(String device, int page) {
      return new RecordId(device, incarnation, (long) page * PAGE_RECORDS + 1);
    }

    long loaded() {
      Page[] all = pages;
      return all.length == 0
          ? 0
          : (all.length - 1L) * PAGE_RECORDS + all[all.length - 1].starts().length - 1;
    }

    boolean isDue(Coverage.Life life, long now) {
      long watched = now - firstMissedAt;
      return life.incarnation() == incarnation
          && life.lastSeq() > loaded()
          && life.lastSeq() <= FeedLimits.MOST_QUIET_RECORDS
          && misses >= FeedLimits.MISSES_BEFORE_A_COPY
          && watched >= FeedLimits.LASTING_DEMAND
          && (life.lastSeq() - seqThen) * FeedLimits.LEAST_QUIET_PAUSE <= watched;
    }
  }

  private final Copies feed;
  private final Map<String, Copy> copies = new ConcurrentHashMap<>();

  QuietDevices(Copies feed) {
    this.feed = feed;
  }

  /** Null if a replica has to be asked. */
  @Nullable StateRecord find(RecordId id, long now) {
    Copy copy = copies.get(id.device());
    if (copy == null || copy.incarnation < id.incarnation()) {
      DeviceSummary device = feed.summary(id.device(), now);
      // A switch's records are cited only by its own racks' questions.
      if (device != null && device.changes().of(Relations.ROUTE) == 0) {
        Coverage.Life life = device.coverage().lives().getLast();
        copies.put(id.device(), new Copy(life.incarnation(), life.lastSeq(), now));
      }
      return null;
    } else if (copy.incarnation > id.incarnation() || id.seq() < 1) {
      return null;
    }
    Page[] pages = copy.pages;
    long number = (id.seq() - 1) / PAGE_RECORDS;
    int place = (int) ((id.seq() - 1) % PAGE_RECORDS);
    if (number >= pages.length || place + 1 >= pages[(int) number].starts().length) {
      copy.misses++;
      return null;
    }
    Page page = pages[(int) number];
    int length = page.starts()[place + 1] - page.starts()[place];
    return length == 0 ? null : RecordCodec.decode(id, page.bytes(), page.starts()[place], length);
  }

  /** Reads one page that is wanted. False if none is. */
  boolean loadNext(History history) {
    long now = history.now();
    for (Map.Entry<String, Copy> each : copies.entrySet()) {
      Copy copy = each.getValue();
      DeviceSummary device = copy.misses == 0 ? null : feed.summary(each.getKey(), now);
      if (device != null && copy.isDue(device.coverage().lives().getLast(), now) && hasRoom()) {
        load(history, each.getKey(), copy, device.coverage().lives().getLast().lastSeq());
        return true;
      }
    }
    return false;
  }

  private static void load(History history, String device, Copy copy, long lastSeq) {
    int number = (int) (copy.loaded() / PAGE_RECORDS);
    RecordId first = copy.firstOf(device, number);
    int count = (int) Math.min(PAGE_RECORDS, lastSeq - first.seq() + 1);
    int misses = copy.misses;
    // If the read fails, it is not tried again until questions have missed it again.
    copy.misses = 0;
    List<Lookup<StateRecord>> records = Allowance.forRequest(() -> history.range(first, count));
    if (records.stream().allMatch(QuietDevices::isFinal)) {
      Page[] pages = Arrays.copyOf(copy.pages, number + 1);
      pages[number] = Page.of(records);
      copy.pages = pages;
      copy.misses = copy.loaded() < lastSeq ? misses : 0;
    }
  }

  private static boolean isFinal(Lookup<StateRecord> lookup) {
    return !(lookup instanceof Lookup.Missing<StateRecord>(Reason reason))
        || reason != Reason.UNREACHABLE;
  }

  private boolean hasRoom() {
    return copies.values().stream()
            .flatMap(copy -> Arrays.stream(copy.pages))
            .mapToLong(Page::heapBytes)
            .sum()
        < FeedLimits.QUIET_DEVICES_BYTES;
  }

  /** A page that is being read goes to a copy that is no longer here. */
  void forget() {
    copies.clear();
  }

  /** Likewise. */
  void forget(Predicate<RecordId> removed) {
    copies.replaceAll((device, copy) -> copy.without(device, removed));
  }
}
