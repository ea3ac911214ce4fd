package io.fabricwise.diagnosis.lists;

import static io.fabricwise.model.Checks.require;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Iterators;
import io.fabricwise.diagnosis.read.Beginnings;
import io.fabricwise.diagnosis.read.Durations;
import io.fabricwise.diagnosis.read.FirstLooks;
import io.fabricwise.diagnosis.read.Known;
import io.fabricwise.diagnosis.read.MissingEvidence;
import io.fabricwise.model.Glob;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.Relations;
import io.fabricwise.model.Source;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.Times;
import io.fabricwise.model.answer.Missing;
import io.fabricwise.model.answer.Vertex;
import io.fabricwise.model.answer.Window;
import io.fabricwise.model.api.ChangeList;
import io.fabricwise.model.history.Coverage;
import io.fabricwise.model.history.History;
import io.fabricwise.model.history.KeyFilter;
import io.fabricwise.model.history.Read;
import io.fabricwise.model.history.Reason;
import io.fabricwise.model.history.Result;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Lists config lines, deploys and events. All devices are read backwards together, so wherever a
 * page stops, it holds every later change, and the next page starts at that very record. One
 * instance serves one request.
 */
public final class ChangeSearch {
  static final int MAX_RECORDS = 1_000_000;

  /** A record that only restates costs a read of its own, and counts as this many. */
  private static final int RESTATEMENT_COST = 10;

  private static final List<String> EVENTS =
      List.of(Relations.DEPLOY, Relations.FAILOVER, Relations.LINK_DOWN, Relations.SWITCH_DOWN);

  /** The start of a window, and the last of its records that has been read. */
  private record Cursor(long since, long time, RecordId id) {
    private static final Pattern FORM = Pattern.compile("(\\d{1,18})-(\\d{1,18})-(.+)");

    static Cursor parse(String text) {
      Matcher parts = FORM.matcher(text);
      require(parts.matches(), "'%s' is not the 'next' of an earlier list of changes", text);
      return new Cursor(
          Long.parseLong(parts.group(1)),
          Long.parseLong(parts.group(2)),
          RecordId.parse(parts.group(3)));
    }

    boolean isAfter(StateRecord record) {
      return record.time() < time || (record.time() == time && record.id().compareTo(id) < 0);
    }

    @Override
    public String toString() {
      return since + "-" + time + "-" + id;
    }
  }

  private final History history;
  private final List<String> devices;
  private final int maxRecords;
  private final List<Missing> missing = new ArrayList<>();
  private final Restatements restatements;
  private final Set<String> swept = new HashSet<>();
  private final FirstLooks firstLooks;
  private @Nullable Writers searched;
  private boolean listsRestatements;
  private int stubs;

  /** How many reads for a page have passed what one request may take. */
  private long cutReads;

  /** {@code devices} are all that have recorded anything. */
  public ChangeSearch(History history, List<String> devices) {
    this(history, devices, MAX_RECORDS);
  }

  ChangeSearch(History history, List<String> devices, int maxRecords) {
    this.history = history;
    firstLooks = new FirstLooks(history, history.now());
    this.devices = devices;
    this.maxRecords = maxRecords;
    this.restatements = new Restatements(history, this::lack);
  }

  /** A line that has moved is found under its present number only among these. */
  ChangeSearch withRestatements() {
    listsRestatements = true;
    return this;
  }

  /**
   * With {@code before}, the {@code next} of an earlier list, the window is the rest of that's.
   * Refuses a filter that names something unknown.
   */
  public ChangeList list(
      ChangeFilter filter,
      @Nullable Instant since,
      @Nullable Instant until,
      @Nullable String before,
      int limit) {
    ChangeList list = find(filter, since, until, before, limit);
    if (!list.records().isEmpty() || !list.complete()) {
      return list;
    }
    if (!filter.file().isEmpty()) {
      String file = filter.file().replaceFirst("(?<=.):[\\d*?]+$", "");
      requireALine(ChangeFilter.file(file), "of a file '" + file + "'");
    }
    if (!filter.author().isEmpty()) {
      requireALine(
          new ChangeFilter("", "", filter.author(), ""), "by an author '" + filter.author() + "'");
    }
    return new ChangeList(
        missing, list.window(), list.truncated(), list.next(), list.allDevices(), list.records());
  }

  private void requireALine(ChangeFilter filter, String what) {
    Writers writers = requireNonNull(searched);
    Known<Boolean> found =
        RecordedLines.any(history, writers, writers.readWhole(), filter::matches, maxRecords);
    missing.addAll(MissingEvidence.missing(found.lacks()));
    require(
        found.value() || !found.lacks().isEmpty(),
        "no line %s is on record, at any time%s",
        what,
        writers.readsAll()
            ? ""
            : "; a switch or controller is searched only if named as the device");
  }

  /** The same, but an unknown file or author merely matches nothing. */
  ChangeList find(
      ChangeFilter filter,
      @Nullable Instant since,
      @Nullable Instant until,
      @Nullable String before,
      int limit) {
    require(
        filter.device().isEmpty()
            || devices.stream().anyMatch(device -> Glob.matches(filter.device(), device)),
        "no device '%s' has recorded anything",
        filter.device());
    long now = history.now();
    Cursor cursor = before == null ? null : Cursor.parse(before);
    long to = Math.min(now, cursor != null ? cursor.time() : until == null ? now : Times.of(until));
    long from =
        cursor != null
            ? cursor.since()
            : since == null ? to - Durations.DEFAULT_WINDOW : Times.of(since);
    require(from <= to, "the window begins at %s, after its end", Times.format(from));

    Writers writers = new Writers(history, devices, filter.device(), Math.max(1, from), to);
    searched = writers;
    writers.leftOut().ifPresent(device -> missing.add(new Missing(device, Reason.TOO_LARGE)));
    Window window = window(writers, Math.max(1, from), Math.max(1, to), now);
    long end = Times.of(window.until());
    Predicate<StateRecord> earlyEnough =
        record -> record.time() <= end && (cursor == null || cursor.isAfter(record));
    ChangeList list =
        page(writers, window, newestFirst(writers, window, earlyEnough), filter, limit);
    require(
        filter.app().isEmpty()
            || !list.records().isEmpty()
            || writers.apps().isEmpty()
            || writers.apps().stream().anyMatch(app -> Glob.matches(filter.app(), app)),
        "there is no app '%s'; the inventory has %s",
        filter.app(),
        String.join(", ", writers.apps()));
    return list;
  }

  private ChangeList page(
      Writers writers,
      Window window,
      Iterator<StateRecord> records,
      ChangeFilter filter,
      int limit) {
    long start = Times.of(window.since());
    Predicate<StateRecord> matches =
        record ->
            isChange(record)
                && filter.matches(record)
                && (listsRestatements || !wasThereAtFirst(record));
    long cutAtFirst = cutReads;
    // Once one device cannot be read on, the others' older records would pass over its own.
    Iterator<StateRecord> inOrder =
        new AbstractIterator<>() {
          @Override
          protected @Nullable StateRecord computeNext() {
            StateRecord record =
                cutReads == cutAtFirst && records.hasNext() ? records.next() : null;
            return record != null && record.time() >= start ? record : endOfData();
          }
        };
    Iterator<List<StateRecord>> batches =
        Iterators.partition(inOrder, Math.clamp(limit + 1L, 128, 4_096));
    List<Vertex> found = new ArrayList<>();
    Cursor last = null;
    Cursor next = null;
    for (int read = 0; next == null && batches.hasNext(); ) {
      List<StateRecord> batch = batches.next();
      long cutBefore = cutReads;
      Set<RecordId> restated =
          listsRestatements
              ? Set.of()
              : restatements.among(batch.stream().filter(matches).toList());
      // A first batch is taken as it is, or no page would get past it.
      if (cutReads > cutBefore) {
        next = last;
      }
      for (int i = 0; next == null && i < batch.size(); i++) {
        StateRecord record = batch.get(i);
        boolean wanted = matches.test(record) && !restated.contains(record.id());
        if (wanted && found.size() == limit) {
          next = last;
        } else if (read >= maxRecords) {
          next = last;
          if (found.size() < limit) {
            missing.add(new Missing(record.device(), Reason.TOO_LARGE));
          }
        } else if (wanted) {
          found.add(Vertex.of(record, List.of()));
          if (!listsRestatements && mayRestateALostOne(record, writers.coverage(record.device()))) {
            missing.add(new Missing(record.device(), Reason.GAP));
          }
        }
        read += restated.contains(record.id()) ? RESTATEMENT_COST : 1;
        last = new Cursor(start, record.time(), record.id());
      }
    }
    if (next == null && cutReads > cutAtFirst) {
      next = last;
    }
    noteUnknown(writers, next == null ? start : next.time(), Times.of(window.until()));
    return new ChangeList(
        missing,
        window,
        next != null,
        next == null ? null : next.toString(),
        writers.readsAll(),
        found.reversed());
  }

  private void lack(Missing what) {
    missing.add(what);
    cutReads += what.reason() == Reason.TOO_LARGE ? 1 : 0;
  }

  /** The devices that are read, and in a large history the inventory, which says who they are. */
  private static SortedSet<String> asked(Writers writers) {
    SortedSet<String> asked = new TreeSet<>(writers.listed());
    asked.addAll(writers.readWhole());
    if (!writers.readsAll()) {
      asked.add(Relations.INVENTORY_DEVICE);
    }
    return asked;
  }

  /** It starts no earlier than recording did, unless it also ends before that. */
  private Window window(Writers writers, long from, long to, long now) {
    long end = to;
    for (String device : asked(writers)) {
      end = Writers.pullBack(end, writers.coverage(device), now);
      if (Writers.mayLackLives(writers.coverage(device), from)
          && !writers.wasGoneAt(device, from)) {
        missing.add(new Missing(device, Reason.UNREACHABLE));
      }
    }
    long began = writers.recordedFrom();
    boolean unrecorded = began > Math.max(from, end);
    if (unrecorded || !(writers.readsAll() || writers.hasRepository())) {
      missing.add(new Missing(Relations.INVENTORY_DEVICE, Reason.UNRECORDED));
    }
    return unrecorded
        ? Window.of(Math.min(end, from), end).recordedFrom(began)
        : Window.of(Math.min(end, began), end);
  }

  private void noteUnknown(Writers writers, long from, long to) {
    for (String device : asked(writers)) {
      writers
          .coverage(device)
          .unknownDuring(from, to)
          .filter(reason -> mayHideAChange(writers, device, reason, from))
          .ifPresent(reason -> missing.add(new Missing(device, reason)));
    }
  }

  /**
   * A silence or a gap matters if the inventory names the device, or it has ever recorded a change.
   * So a dead switch hides none. What has expired may have been the only sign of that.
   */
  private boolean mayHideAChange(Writers writers, String device, Reason reason, long from) {
    if (writers.wasGoneAt(device, from)) {
      return false;
    } else if (reason == Reason.EXPIRED
        || !writers.coverage(device).reachable()
        || writers.listed().contains(device)
        || !writers.readWhole().contains(device)) {
      return true;
    }
    Known<Boolean> records =
        RecordedLines.any(history, writers, List.of(device), ChangeSearch::isChange, maxRecords);
    return records.value() || !records.lacks().isEmpty();
  }

  private Iterator<StateRecord> newestFirst(
      Writers writers, Window window, Predicate<StateRecord> earlyEnough) {
    long start = Times.of(window.since());
    long end = Times.of(window.until());
    List<Iterator<StateRecord>> streams = new ArrayList<>();
    for (String device : writers.readWhole()) {
      for (Coverage.Life life : writers.coverage(device).lives()) {
        if (life.began() <= end) {
          streams.add(
              new Rewind(
                  history,
                  device,
                  life,
                  earlyEnough,
                  absent -> goesOnPast(absent, writers, start)));
        }
      }
    }
    List<Read.Select> selects = new ArrayList<>();
    for (String device : writers.readByRelation()) {
      EVENTS.forEach(
          relation ->
              selects.add(new Read.Select(device, relation, KeyFilter.ALL, start - 1, end)));
    }
    List<Result<StateRecord>> results = history.read(selects);
    for (int i = 0; i < selects.size(); i++) {
      String device = selects.get(i).device();
      // Another replica may have served this read.
      results
          .get(i)
          .coverage()
          .unknownDuring(end, end)
          .filter(_ -> !writers.wasGoneAt(device, start))
          .ifPresent(reason -> missing.add(new Missing(device, reason)));
      streams.add(
          results.get(i).items().stream()
              .filter(earlyEnough)
              .sorted(StateRecord.ORDER.reversed())
              .iterator());
    }
    return Iterators.mergeSorted(streams, StateRecord.ORDER.reversed());
  }

  /**
   * Retention keeps some records among those that it takes. An expired one has no time, but is
   * older than the floor, which is read again since a sweep may have raised it meanwhile.
   */
  private boolean goesOnPast(Missing record, Writers writers, long start) {
    if (record.reason() != Reason.EXPIRED) {
      lack(record);
      return false;
    } else if (swept.add(record.device())) {
      writers.readCoverageAgain(record.device());
    }
    long floor = writers.coverage(record.device()).expiredBefore();
    if (floor == 0) {
      missing.add(record);
    }
    return (floor == 0 || floor > start) && stubs++ < maxRecords;
  }

  /** With no earlier version at hand, a restatement looks like a change. */
  private static boolean mayRestateALostOne(StateRecord record, Coverage coverage) {
    return record.op().adds()
        && Beginnings.isLost(coverage)
        && Beginnings.ofTuple(coverage, record.time()) < coverage.began();
  }

  private boolean wasThereAtFirst(StateRecord record) {
    return record.source() instanceof Source.Line && firstLooks.include(record.id());
  }

  private static boolean isChange(StateRecord record) {
    return record.source() instanceof Source.Line
        || record.source() instanceof Source.Event
        || (record.op().changesState() && EVENTS.contains(record.tuple().relation()));
  }
}
