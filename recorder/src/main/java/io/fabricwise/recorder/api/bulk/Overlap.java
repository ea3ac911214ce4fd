package io.fabricwise.recorder.api.bulk;

import io.fabricwise.model.Expired;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.codec.RecordCodec;
import io.fabricwise.model.history.Forgotten;
import io.fabricwise.model.history.KeyFilter;
import io.fabricwise.model.history.Lookup;
import io.fabricwise.model.history.Read;
import io.fabricwise.model.history.Result;
import io.fabricwise.recorder.query.ClusterHistory;
import io.fabricwise.recorder.store.Allowance;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * How far a refused batch repeats what is recorded. Voters compare bytes, but a record and a line
 * that says it has expired are the same record, whichever of them came first.
 *
 * @param endSeq the first entry that is not known to be a repeat
 */
record Overlap(long endSeq, End end) {
  private static final int READ_RECORDS = 128;

  enum End {
    /** The voters can judge the rest. */
    OPEN,
    /** The entry is live here, and its removal may be among the records that have expired. */
    FORGOTTEN_ENTRY,
    UNREADABLE
  }

  /** From a seq on, at which the voters found other content. */
  static Overlap of(ClusterHistory history, LineBatch batch, long fromSeq) {
    Map<Read.Select, Live> known = new HashMap<>();
    Function<Read.Select, Live> liveIds =
        select -> known.computeIfAbsent(select, _ -> Live.now(history, select));
    long seq = fromSeq;
    while (seq >= batch.firstSeq() && seq < batch.nextSeq()) {
      RecordId first = new RecordId(batch.stream().device(), batch.stream().incarnation(), seq);
      int count = (int) Math.min(READ_RECORDS, batch.nextSeq() - seq);
      try (Allowance part = Allowance.current().part()) {
        for (var lookup : part.whileCurrent(() -> history.rangeAsStored(first, count))) {
          if (!(lookup instanceof Lookup.Found<StateRecord>(StateRecord held))) {
            return new Overlap(seq, End.OPEN);
          }
          byte[] entry = batch.entry(seq);
          StateRecord offered = RecordCodec.decode(held.id(), entry);
          if (!mayBeOne(held, offered) && !Arrays.equals(RecordCodec.encode(held), entry)) {
            return new Overlap(seq, End.OPEN);
          }
          End end = checkNotForgotten(liveIds, held, offered);
          if (end != End.OPEN) {
            return new Overlap(seq, end);
          }
          seq++;
        }
      }
    }
    return new Overlap(seq, End.OPEN);
  }

  /** What stands in for a record is dated no earlier than it. */
  private static boolean mayBeOne(StateRecord held, StateRecord offered) {
    return Expired.standsIn(held)
        ? Expired.standsIn(offered) || offered.time() <= held.time()
        : Expired.standsIn(offered) && held.time() <= offered.time();
  }

  private static End checkNotForgotten(
      Function<Read.Select, Live> entries, StateRecord held, StateRecord offered) {
    if (!held.op().adds() || !Expired.standsIn(offered)) {
      return End.OPEN;
    }
    Forgotten forgotten = Forgotten.parse(Expired.of(offered).forgot());
    if (!forgotten.mayInclude(held.tuple())) {
      return End.OPEN;
    }
    // Each read is a round between the nodes, so one serves the whole relation if it fits.
    String relation = held.tuple().relation();
    Live live = entries.apply(Read.Select.at(held.device(), relation, KeyFilter.ALL, 0));
    if (!live.isKnown()) {
      KeyFilter key = KeyFilter.exactly(held.tuple().key());
      live = entries.apply(Read.Select.at(held.device(), relation, key, 0));
    }
    if (!live.isKnown()) {
      return End.UNREADABLE;
    }
    return live.ids().contains(held.id()) ? End.FORGOTTEN_ENTRY : End.OPEN;
  }

  private record Live(boolean isKnown, Set<RecordId> ids) {
    static Live now(ClusterHistory history, Read.Select entries) {
      long now = history.now();
      List<Read.Select> read = List.of(entries.during(now, now));
      try (Allowance part = Allowance.current().part()) {
        Result<StateRecord> live =
            part.whileCurrent(() -> history.<StateRecord>readCertain(read).getFirst());
        return new Live(
            live.coverage().reachable(),
            live.items().stream().map(StateRecord::id).collect(Collectors.toSet()));
      }
    }
  }
}
