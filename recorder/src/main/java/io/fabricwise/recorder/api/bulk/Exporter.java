package io.fabricwise.recorder.api.bulk;

import static io.fabricwise.model.Checks.require;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.POJONode;
import com.fasterxml.jackson.databind.util.RawValue;
import io.fabricwise.model.Expired;
import io.fabricwise.model.Lifetime;
import io.fabricwise.model.Op;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.Relations;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.Times;
import io.fabricwise.model.api.ExportPage;
import io.fabricwise.model.codec.Json;
import io.fabricwise.model.codec.RecordJson;
import io.fabricwise.model.history.Coverage;
import io.fabricwise.model.history.Forgotten;
import io.fabricwise.model.history.KeyFilter;
import io.fabricwise.model.history.LifetimeReads;
import io.fabricwise.model.history.Lookup;
import io.fabricwise.model.history.Read;
import io.fabricwise.model.history.Reason;
import io.fabricwise.model.history.Result;
import io.fabricwise.recorder.query.ClusterHistory;
import io.fabricwise.recorder.store.Allowance;
import io.fabricwise.recorder.store.Stub;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A device's state records, a page at a time, each incarnation followed by its progress.
 *
 * <p>A sweep forgets a removal only after its entry has gone from every replica. So an export can
 * hold the entry without the removal only if such a sweep overtakes it, and then it ends there.
 */
public final class Exporter {
  private static final int PAGE_RECORDS = Expired.MOST_RECORDS;
  private static final int READ_RECORDS = 128;
  private static final int READ_BYTES = 4 << 20;
  private static final int PAGE_BYTES = 4 << 20;
  private static final int MOST_ATTEMPTS = 4;

  private final ClusterHistory history;
  private final boolean namesExpired;
  private final long began;
  private final List<JsonNode> lines = new ArrayList<>();
  private final Map<Integer, Expired> runs = new LinkedHashMap<>();
  private int readRecords = READ_RECORDS;
  private long records;
  private long bytes;
  private @Nullable Expired run;
  private boolean expired;
  private boolean overtaken;
  private Forgotten forgot = Forgotten.NOTHING;
  private @Nullable Reason lacking;
  private @Nullable Coverage counts;

  private Exporter(ClusterHistory history, boolean namesExpired, long began) {
    this.history = history;
    this.namesExpired = namesExpired;
    this.began = began;
  }

  /**
   * With {@code namesExpired}, lines stand in for expired records, so that all can be recorded.
   *
   * @param began no later than the first page was read; if null, the pages are not compared
   */
  public static ExportPage page(
      ClusterHistory history, RecordId from, boolean namesExpired, @Nullable Instant began) {
    Instant earlier = from.incarnation() > 1 || from.seq() > 1 ? began : null;
    for (int attempt = 1; ; attempt++) {
      Exporter exporter =
          new Exporter(history, namesExpired, earlier == null ? history.now() : Times.of(earlier));
      RecordId next = exporter.fill(from);
      if (!exporter.overtaken || earlier != null || attempt == MOST_ATTEMPTS) {
        exporter.endRun();
        exporter.addLifetimes();
        return new ExportPage(
            exporter.lines,
            next,
            exporter.lacking == null && exporter.expired ? Reason.EXPIRED : exporter.lacking,
            began == null ? null : Times.instant(exporter.began));
      }
    }
  }

  /** Returns where the next page begins. */
  private @Nullable RecordId fill(RecordId from) {
    ClusterHistory.Extent extent = history.extent(from.device());
    require(
        !extent.certain() || !extent.coverage().lives().isEmpty(),
        "no device named '%s' has recorded anything",
        from.device());
    forgot = new Forgotten(extent.coverage().forgotten().ranges(), false);
    lacking = extent.certain() ? null : Reason.UNREACHABLE;
    Coverage.Life before = null;
    for (Coverage.Life life : extent.coverage().lives()) {
      long previous = before == null ? 0 : before.incarnation();
      long firstAbsent = Math.max(previous + 1, from.incarnation());
      // The stubs that tell of a freed one may be missing from the replica that gives the records.
      expired |=
          previous > 0
              && firstAbsent < life.incarnation()
              && life.began() <= extent.coverage().expiredBefore();
      if (from.incarnation() < life.incarnation() && lacking == null) {
        if (before == null) {
          addLostPast(from.device(), life);
        } else if (namesExpired || !expired) {
          addLostReturn(from.device(), before, life, extent.coverage());
        }
      }
      before = life;
      if (life.incarnation() < from.incarnation()) {
        continue;
      }
      for (long seq = life.incarnation() == from.incarnation() ? from.seq() : 1;
          seq <= life.lastSeq(); ) {
        RecordId first = new RecordId(from.device(), life.incarnation(), seq);
        if (records >= PAGE_RECORDS || bytes >= PAGE_BYTES) {
          return first;
        }
        List<Lookup<StateRecord>> some = read(first, life.lastSeq() - seq + 1);
        if (mayHideARemoval(some)) {
          overtaken = true;
          lacking = Reason.UNREACHABLE;
          return null;
        }
        if (seq == 1
            && some.getFirst() instanceof Lookup.Found<StateRecord>(StateRecord opening)
            && !Expired.standsIn(opening)) {
          addBeginning(from.device(), life, opening.time());
        }
        some.forEach(this::add);
        seq += some.size();
      }
      endRun();
      // A progress line after a missing record would vouch for it.
      if (life.completeThrough() > 0 && lacking == null && (namesExpired || !expired)) {
        addProgress(from.device(), life);
      }
    }
    return null;
  }

  /** Without this line a copy's incarnation would begin with whatever comes {@code next}. */
  private void addBeginning(String device, Coverage.Life life, long next) {
    if (lacking == null
        && (namesExpired || !expired)
        && life.began() < Math.min(next, life.completeThrough())) {
      lines.add(
          RecordJson.toJson(new RecordJson.Progress(device, life.incarnation(), life.began()), 0));
    }
  }

  private void addProgress(String device, Coverage.Life life) {
    if (life.lastSeq() == 0) {
      addBeginning(device, life, Long.MAX_VALUE);
    }
    if (counts == null) {
      counts = UnexportedCounts.of(history, device);
    }
    ObjectNode line =
        RecordJson.toJson(
            new RecordJson.Progress(device, life.incarnation(), life.completeThrough()),
            life.lastSeq());
    if (UnexportedCounts.include(counts, life.incarnation())) {
      UnexportedCounts.nameIn(line);
    }
    if (counts.reachable()) {
      lines.add(line);
    } else {
      lacking = Reason.UNREACHABLE;
    }
  }

  /**
   * A gap record would need an id, which a lost record may have. So the incarnation before ends
   * where the gap begins, and the space between the two is the gap.
   */
  private void addLostPast(String device, Coverage.Life first) {
    if (!history.knowsItsOrigin()) {
      lacking = Reason.UNREACHABLE;
      return;
    }
    history.lostBefore(device, first).stream()
        .findFirst()
        .ifPresent(gap -> addGapBefore(device, first, gap, 0));
  }

  /** The same ends a retirement, which would otherwise excuse what a restore has lost. */
  private void addLostReturn(String device, Coverage.Life one, Coverage.Life next, Coverage all) {
    Coverage.Hole gap = history.lostBetween(one, next).filter(all.holes()::contains).orElse(null);
    if (gap != null) {
      Result<StateRecord> retirement =
          history.read(Read.Select.at(device, Relations.RETIRED, KeyFilter.ALL, gap.from()));
      if (!retirement.coverage().reachable()) {
        lacking = Reason.UNREACHABLE;
      } else if (retirement.items().stream().anyMatch(Relations::isRetirement)) {
        addGapBefore(
            device, next, gap, one.incarnation() == next.incarnation() - 1 ? one.lastSeq() : 0);
      }
    }
  }

  private void addGapBefore(String device, Coverage.Life life, Coverage.Hole gap, long afterSeq) {
    lines.add(
        RecordJson.toJson(
            new RecordJson.Progress(device, life.incarnation() - 1, Math.max(1, gap.from() - 1)),
            afterSeq));
  }

  private boolean mayHideARemoval(List<Lookup<StateRecord>> some) {
    StateRecord last = null;
    for (Lookup<StateRecord> lookup : some) {
      // The stubs of a run are alike, and slow to parse.
      if (lookup instanceof Lookup.Found<StateRecord>(StateRecord record)
          && record.op() == Op.EXPIRED
          && (last == null || !last.tuple().equals(record.tuple()))) {
        last = record;
        Forgotten forgotten = Stub.of(record).forgotten();
        // The extent may have come from a replica that has yet to be swept.
        forgot = forgot.plus(new Forgotten(forgotten.ranges(), forgotten.unlisted()));
        if (forgotten.mayHaveGrownSince(began)) {
          return true;
        }
      }
    }
    return false;
  }

  /** Reads fewer at a time if they are large. */
  private List<Lookup<StateRecord>> read(RecordId first, long left) {
    while (true) {
      int count = (int) Math.min(Math.min(readRecords, PAGE_RECORDS - records), left);
      List<Lookup<StateRecord>> some =
          Allowance.current()
              .part(count == 1 ? Long.MAX_VALUE : READ_BYTES)
              .whileCurrent(() -> history.rangeAsStored(first, count));
      if (count == 1 || !some.contains(new Lookup.Missing<StateRecord>(Reason.TOO_LARGE))) {
        return some;
      }
      readRecords = count / 2;
    }
  }

  private void add(Lookup<StateRecord> lookup) {
    records++;
    switch (lookup) {
      case Lookup.Found<StateRecord>(StateRecord record) when Expired.standsIn(record) -> {
        expired = true;
        if (run != null
            && (run.time() != record.time() || run.precedes() != Expired.precedes(record))) {
          endRun();
        }
        run =
            new Expired(
                    run == null ? record.id() : run.first(),
                    record.id().seq(),
                    record.time(),
                    Math.max(run == null ? 0 : run.through(), Expired.of(record).through()),
                    run == null ? forgot(record) : run.forgot())
                .preceding(Expired.precedes(record));
      }
      case Lookup.Found<StateRecord>(StateRecord record) -> {
        endRun();
        // Written here, once, because the page's limit needs its size.
        String line = Json.write(RecordJson.toJson(record));
        lines.add(new POJONode(new RawValue(line)));
        bytes += line.length();
      }
      case Lookup.Missing<StateRecord>(Reason reason) -> {
        endRun();
        lacking = reason;
      }
    }
  }

  private String forgot(StateRecord standIn) {
    if (standIn.op() != Op.EXPIRED) {
      return Expired.of(standIn).forgot();
    }
    String all = forgot.toString();
    return all.length() > Expired.MOST_FORGOT_CHARS ? Forgotten.UNLISTED.toString() : all;
  }

  private void endRun() {
    if (run != null && namesExpired) {
      runs.put(lines.size(), run);
      lines.add(run.toJson());
    }
    run = null;
  }

  /** Without them a copy could not tell which version an old citation by key means. */
  private void addLifetimes() {
    List<Read.Select> reads =
        runs.values().stream().map(each -> LifetimeReads.of(each.first(), each.time())).toList();
    Iterator<Result<StateRecord>> results = history.<StateRecord>read(reads).iterator();
    runs.forEach(
        (place, each) -> {
          // A replica that has yet to sweep the record gives that record's own lifetime.
          List<Lifetime> earlier =
              LifetimeReads.in(results.next()).stream()
                  .filter(lasted -> lasted.lastSeq() < each.first().seq())
                  .toList();
          lines.set(place, each.with(earlier).toJson());
        });
  }
}
