package io.fabricwise.model.history;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.Spelling;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.StreamKind;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.packet.Counts;
import io.fabricwise.model.packet.Packet;
import io.fabricwise.model.packet.RackPair;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;

/** A read of one device's history over {@code [since, until]}, which yields items of type T. */
public sealed interface Read<T> {
  String device();

  long since();

  long until();

  /** The stream whose coverage comes with the result. */
  StreamKind stream();

  /**
   * Versions of the keys that match, in stream order: for each key, the last one at or before
   * {@code since}, and all the later ones up to {@code until}. That first one comes only from the
   * incarnation current at {@code since}, and is left out if it is a removal, unless {@code
   * withRemoved}, which may cost more, or it {@linkplain #withRespelled may have ended another}.
   */
  record Select(
      String device, String relation, KeyFilter filter, long since, long until, boolean withRemoved)
      implements Read<StateRecord> {
    public Select(String device, String relation, KeyFilter filter, long since, long until) {
      this(device, relation, filter, since, until, false);
    }

    /** The tuples that were live at one moment. */
    public static Select at(String device, String relation, KeyFilter filter, long time) {
      return new Select(device, relation, filter, time, time);
    }

    public Select during(long newSince, long newUntil) {
      return new Select(device, relation, filter, newSince, newUntil, withRemoved);
    }

    /**
     * Its result, given the relation's records in stream order, or those that a wider window found.
     */
    public List<StateRecord> among(List<StateRecord> records, Coverage coverage) {
      long incarnation = coverage.incarnationAt(since);
      Set<Tuple.Key> seen = new HashSet<>();
      List<StateRecord> newestFirst = new ArrayList<>();
      List<StateRecord> removals = new ArrayList<>();
      for (int i = records.size() - 1; i >= 0; i--) {
        StateRecord record = records.get(i);
        if (record.time() > until || !filter.matches(record.tuple())) {
          continue;
        }
        if (record.time() > since) {
          newestFirst.add(record);
        } else if (record.id().incarnation() == incarnation && seen.add(record.tuple().key())) {
          (record.op().adds() || withRemoved ? newestFirst : removals).add(record);
        }
      }
      return withRespelled(Lists.reverse(newestFirst), removals);
    }

    /**
     * Adds the removals that name an earlier entry of a switch in other than its plain {@link
     * Spelling}. Nothing in that entry would tell a reader to look for them.
     *
     * @param found in stream order
     * @param removals each the last version of its key at {@code since}
     */
    public List<StateRecord> withRespelled(List<StateRecord> found, List<StateRecord> removals) {
      if (Spelling.addressesOf(relation).isEmpty()) {
        return found;
      }
      ListMultimap<Tuple.Key, StateRecord> respelled = ArrayListMultimap.create();
      for (StateRecord removal : removals) {
        Tuple plain = Spelling.plain(removal.tuple());
        if (!plain.equals(removal.tuple()) && !plain.key().equals(removal.tuple().key())) {
          respelled.put(plain.key(), removal);
        }
      }
      if (respelled.isEmpty()) {
        return found;
      }
      SortedMap<RecordId, StateRecord> all = new TreeMap<>();
      for (StateRecord entry : found) {
        all.put(entry.id(), entry);
        for (StateRecord removal : respelled.get(entry.tuple().key())) {
          if (entry.time() <= since && entry.id().compareTo(removal.id()) < 0) {
            all.put(removal.id(), removal);
          }
        }
      }
      return List.copyOf(all.values());
    }

    /**
     * Whether {@link #among} will not do. Only a recorder knows if a version that it has kept had
     * been replaced by {@code since}, by one that it has swept.
     */
    public boolean needsOwnRead(Coverage coverage) {
      return withRemoved && since > 0 && since < coverage.expiredBefore();
    }

    /** Every version of one key. */
    public static Select versions(String device, Tuple.Key key, long until) {
      return new Select(device, key.relation(), KeyFilter.exactly(key), 0, until);
    }

    @Override
    public StreamKind stream() {
      return StreamKind.STATE;
    }
  }

  /** The last {@code limit} of what a select finds, at the cost of those alone. */
  record Latest(Select select, int limit) implements Read<StateRecord> {
    @Override
    public String device() {
      return select.device();
    }

    @Override
    public long since() {
      return select.since();
    }

    @Override
    public long until() {
      return select.until();
    }

    @Override
    public StreamKind stream() {
      return StreamKind.STATE;
    }
  }

  /**
   * A rack pair's rows that overlap the span, in stream order. A recorder leaves out witnesses. For
   * {@link RackPair#ANY}, every pair's {@link Counts#totals}.
   */
  record Traffic(String device, RackPair pair, long since, long until)
      implements Read<Counts.PairRow> {
    @Override
    public StreamKind stream() {
      return StreamKind.COUNTS;
    }
  }

  /** A bucket's rows that overlap the span, in stream order. */
  record Transit(String device, int bucket, long since, long until)
      implements Read<Counts.TransitRow> {
    @Override
    public StreamKind stream() {
      return StreamKind.COUNTS;
    }
  }

  /** The latest {@code limit} of a pair's packets that ended here in the span, oldest first. */
  record Packets(String device, RackPair pair, long since, long until, int limit)
      implements Read<Packet> {
    @Override
    public StreamKind stream() {
      return StreamKind.PACKETS;
    }
  }
}
