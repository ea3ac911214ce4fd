package io.fabricwise.diagnosis.index;

import static java.util.Objects.requireNonNull;

import io.fabricwise.diagnosis.read.TableIndex;
import io.fabricwise.model.Prefix;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.Value;
import io.fabricwise.model.history.KeyFilter;
import io.fabricwise.model.history.Read;
import io.fabricwise.rules.forwarding.Entry;
import io.fabricwise.rules.forwarding.EntryCheck;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * One incarnation's routes whose keys no other switch had, such as those that are named after the
 * switch's own config line. In the {@link RouteDictionary} each would stay for good, and every
 * switch's look-up of that destination would go through it. Here they are one log of versions, in
 * order of time. A version is its destination and a <em>pattern</em>: the rest of the route,
 * without remarks, which many versions share. Not thread-safe.
 */
final class OwnRoutes {
  /** A look-up goes through them all, so further keys go to the dictionary. */
  private static final int MOST_VERSIONS = 1 << 13;

  private static final int VERSION_BYTES = 2 * Long.BYTES + Character.BYTES + Integer.BYTES;

  // The flags of a version, above its prefix's length.
  private static final int LENGTH = 0xFF;
  private static final int V6 = 1 << 8;
  private static final int ADDS = 1 << 9;

  private final SharedTuples shared;
  private final long incarnation;
  private long[] addresses = {};
  private long[] times = {};
  private char[] flags = {};
  private Tuple[] patterns = {};
  private int size;

  /** Has the {@link #nameBit} of every key that has been here. */
  private long names;

  /** Also by a version that changed only a remark. */
  private long lastWritten;

  OwnRoutes(SharedTuples shared, long incarnation) {
    this.shared = shared;
    this.incarnation = incarnation;
  }

  /** A hash of a route's key, but for its destination. */
  static int nameHash(Tuple route) {
    int dst = ForwardingFilter.destinationField(route.shape());
    int hash = 0;
    for (int i = 0; i < route.shape().keySize(); i++) {
      hash = i == dst ? hash : HashCommon.mix(hash + route.get(i).hashCode());
    }
    return hash;
  }

  private static long nameBit(int nameHash) {
    return 1L << nameHash;
  }

  /** False only if it holds no key with this {@link #nameHash}. */
  boolean mayHold(int nameHash) {
    return (names & nameBit(nameHash)) != 0;
  }

  boolean hasRoomFor(Tuple route) {
    return size < MOST_VERSIONS && route.prefix("dst").length() <= Long.SIZE;
  }

  /**
   * @param route has no remarks
   * @param last its key's {@link #latest} version
   */
  void add(Tuple route, int last, boolean adds, long time) {
    lastWritten = time;
    Tuple pattern = withDestination(route, Prefix.ANY_V4);
    boolean wasLive = last >= 0 && adds(last);
    if (adds ? wasLive && patterns[last].equals(pattern) : !wasLive) {
      return;
    } else if (size == times.length) {
      resize(size + size / 4 + 4);
    }
    Prefix dst = route.prefix("dst");
    names |= nameBit(nameHash(route));
    addresses[size] = dst.high();
    times[size] = time;
    flags[size] = (char) (form(dst) | (adds ? ADDS : 0));
    patterns[size++] = shared.hold(pattern);
  }

  private static int form(Prefix dst) {
    return dst.length() | (dst.v6() ? V6 : 0);
  }

  private void resize(int capacity) {
    addresses = Arrays.copyOf(addresses, capacity);
    times = Arrays.copyOf(times, capacity);
    flags = Arrays.copyOf(flags, capacity);
    patterns = Arrays.copyOf(patterns, capacity);
  }

  /** The last version of the route's key, or -1. */
  int latest(Tuple route) {
    if (names == 0 || !mayHold(nameHash(route))) {
      return -1;
    }
    long address = route.prefix("dst").high();
    for (int i = size - 1; i >= 0; i--) {
      if (addresses[i] == address && route(i).key().equals(route.key())) {
        return i;
      }
    }
    return -1;
  }

  private boolean adds(int version) {
    return (flags[version] & ADDS) != 0;
  }

  private Tuple route(int version) {
    int form = flags[version];
    return withDestination(
        patterns[version], new Prefix((form & V6) != 0, addresses[version], 0, form & LENGTH));
  }

  private static Tuple withDestination(Tuple route, Prefix dst) {
    int field = ForwardingFilter.destinationField(route.shape());
    Value[] fields = new Value[route.shape().size()];
    Arrays.setAll(fields, i -> i == field ? dst : route.get(i));
    return new Tuple(route.shape(), fields);
  }

  /** The versions up to a time that pass a filter, which has a {@code dst} to overlap. */
  private IntList passing(KeyFilter filter, long until) {
    IntList found = IntList.of();
    if (size == 0) {
      return found;
    }
    Prefix dst = requireNonNull(filter.overlapping("dst"));
    for (int i = 0; i < size; i++) {
      if (Long.numberOfLeadingZeros(addresses[i] ^ dst.high())
              >= Math.min(dst.length(), flags[i] & LENGTH)
          && times[i] <= until
          && filter.matches(route(i))) {
        found = found.isEmpty() ? new IntArrayList() : found;
        found.add(i);
      }
    }
    return found;
  }

  /** Of some versions in order, those that were live at a time, and then the later ones. */
  private IntList from(IntList versions, long time) {
    if (versions.isEmpty()) {
      return versions;
    }
    Map<Tuple.Key, Integer> last = new HashMap<>();
    for (int version : versions) {
      if (times[version] <= time) {
        last.put(route(version).key(), version);
      }
    }
    IntList kept = new IntArrayList(last.values());
    kept.removeIf((int version) -> !adds(version));
    kept.sort(null);
    for (int version : versions) {
      if (times[version] > time) {
        kept.add(version);
      }
    }
    return kept;
  }

  private IntList where(IntPredicate test) {
    IntList found = new IntArrayList();
    for (int i = 0; i < size; i++) {
      if (test.test(i)) {
        found.add(i);
      }
    }
    return found;
  }

  /** See {@link RouteTable#select}. */
  boolean select(Read.Select select, boolean opens, List<TableIndex.Version> found) {
    long since = select.since();
    IntList versions = from(passing(select.filter(), Math.max(since, select.until())), since);
    return give(versions, opens ? Long.MIN_VALUE : since, found);
  }

  /** See {@link RouteTable#all}. */
  boolean all(long since, long until, boolean opening, List<TableIndex.Version> found) {
    if (!opening && lastWritten <= since) {
      return true;
    }
    IntList versions = where(i -> times[i] <= since ? opening : times[i] <= until);
    return give(from(versions, since), Long.MIN_VALUE, found);
  }

  private boolean give(IntList versions, long after, List<TableIndex.Version> found) {
    for (int version : versions) {
      if (times[version] > after) {
        Entry entry = entry(version);
        if (entry == null) {
          return false;
        }
        found.add(new TableIndex.Version(incarnation, times[version], adds(version), entry));
      }
    }
    return true;
  }

  /** Null if an answer may have to name the route, which therefore comes from the store. */
  private @Nullable Entry entry(int version) {
    Tuple route = route(version);
    return adds(version) && EntryCheck.isUnusual(route) ? null : new Entry(route, null);
  }

  /** See {@link RouteTable#steady}. The result follows {@code others}. */
  @Nullable List<Entry> steady(KeyFilter filter, long since, long until, List<Entry> others) {
    IntList versions = from(passing(filter, Math.max(since, until)), since);
    if (versions.isEmpty()) {
      return others;
    }
    List<Entry> found = new ArrayList<>(others);
    for (int version : versions) {
      Entry entry = times[version] > since ? null : entry(version);
      if (entry == null) {
        return null;
      }
      found.add(entry);
    }
    return List.copyOf(found);
  }

  long lastWritten() {
    return lastWritten;
  }

  /** Keeps only what a select from this time on can find. */
  void dropBefore(long time) {
    if (size == 0 || times[0] > time) {
      return;
    }
    IntList kept = from(where(_ -> true), time);
    kept.forEach((int version) -> shared.hold(patterns[version]));
    release();
    size = 0;
    for (int version : kept) {
      addresses[size] = addresses[version];
      times[size] = times[version];
      flags[size] = flags[version];
      patterns[size++] = patterns[version];
    }
    resize(size);
  }

  void write(Snapshot.Writer snapshot) {
    snapshot.out.signed(lastWritten);
    snapshot.out.unsigned(size);
    for (int i = 0; i < size; i++) {
      snapshot.tuple(patterns[i]);
      snapshot.out.signed(Long.reverse(addresses[i]));
      snapshot.out.signed(times[i] - (i == 0 ? 0 : times[i - 1]));
      snapshot.out.unsigned(flags[i]);
    }
  }

  /** For one that holds nothing yet. */
  void read(Snapshot.Reader snapshot) {
    lastWritten = snapshot.in.signed();
    resize(snapshot.in.count());
    while (size < times.length) {
      Tuple pattern = snapshot.tuple();
      names |= nameBit(nameHash(pattern));
      addresses[size] = Long.reverse(snapshot.in.signed());
      times[size] = snapshot.in.signed() + (size == 0 ? 0 : times[size - 1]);
      flags[size] = (char) snapshot.in.upTo(2 * ADDS - 1);
      patterns[size++] = shared.hold(pattern);
    }
  }

  /** Once, when it is let go. Questions may still read it. */
  void release() {
    for (int i = 0; i < size; i++) {
      shared.release(patterns[i]);
    }
  }

  /** Without its patterns. */
  long bytes() {
    return (long) VERSION_BYTES * times.length;
  }
}
