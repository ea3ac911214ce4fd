package io.fabricwise.diagnosis;

import static io.fabricwise.model.Checks.require;
import static java.util.Objects.requireNonNull;

import io.fabricwise.diagnosis.spell.Marks;
import io.fabricwise.model.Relations;
import io.fabricwise.model.Source;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.Times;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.answer.Lagging;
import io.fabricwise.model.answer.Listing;
import io.fabricwise.model.answer.Missing;
import io.fabricwise.model.answer.Vertex;
import io.fabricwise.model.answer.Window;
import io.fabricwise.model.history.Coverage;
import io.fabricwise.model.history.History;
import io.fabricwise.model.history.KeyFilter;
import io.fabricwise.model.history.Read;
import io.fabricwise.model.history.Result;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Lists recorded state without diagnosing it. One instance serves one request. */
public final class Browser {
  private static final int NEIGHBOURS = 3;

  private final Marks history;
  private final List<Missing> missing = new ArrayList<>();

  public Browser(History history) {
    this.history = new Marks(history);
  }

  /** The tuples that were live at {@code since}, and their later versions up to {@code until}. */
  public Listing tuples(
      String device,
      String relation,
      KeyFilter filter,
      @Nullable Instant since,
      @Nullable Instant until,
      int limit) {
    long end = end(List.of(device), until);
    long start = since == null ? end : start(Times.of(since), end);
    List<StateRecord> found = select(new Read.Select(device, relation, filter, start, end));
    return listing(start, end, found.size() > limit, latest(found, limit));
  }

  /** The config lines, deploys and events of a window, oldest first. */
  public Listing changes(@Nullable Instant since, @Nullable Instant until, int limit) {
    long listedAt = end(List.of(Relations.INVENTORY_DEVICE), until);
    List<String> repositories = listed(Relations.REPOSITORY, listedAt);
    List<String> controllers = listed(Relations.CONTROLLER, listedAt);
    List<String> monitors = listed(Relations.MONITOR, listedAt);
    List<String> all = new ArrayList<>(repositories);
    all.addAll(controllers);
    all.addAll(monitors);
    long end = Math.min(listedAt, end(all, until));
    long start = start(since == null ? end - 15 * Times.MINUTE : Times.of(since), end);

    List<Read.Select> reads = new ArrayList<>();
    for (String device : controllers) {
      reads.add(new Read.Select(device, Relations.DEPLOY, KeyFilter.ALL, start - 1, end));
      reads.add(new Read.Select(device, Relations.FAILOVER, KeyFilter.ALL, start - 1, end));
    }
    for (String device : monitors) {
      reads.add(new Read.Select(device, Relations.LINK_DOWN, KeyFilter.ALL, start - 1, end));
      reads.add(new Read.Select(device, Relations.SWITCH_DOWN, KeyFilter.ALL, start - 1, end));
    }
    List<StateRecord> found = select(reads.toArray(Read.Select[]::new));
    boolean whole = true;
    for (String device : repositories) {
      int before = found.size();
      Rewind rewind = new Rewind(history, device);
      whole &=
          rewind.from(
              end,
              coverage(device, start, end).lives(),
              record -> {
                if (record.source() instanceof Source.Line) {
                  found.add(record);
                }
                return record.time() >= start && found.size() - before <= limit;
              });
      rewind.lacking().ifPresent(reason -> missing.add(new Missing(device, reason)));
    }
    List<StateRecord> inWindow =
        found.stream()
            .filter(record -> record.time() >= start)
            .distinct()
            .sorted(StateRecord.ORDER)
            .toList();
    return listing(start, end, !whole || inWindow.size() > limit, latest(inWindow, limit));
  }

  /** The lines of a file around one of them, as they stood at a time, by line number. */
  public Listing lines(String device, String file, int line, @Nullable Instant at) {
    long end = end(List.of(device), at);
    int first = Math.max(1, line - NEIGHBOURS);
    int last = line + NEIGHBOURS;
    SortedMap<Integer, StateRecord> lines = new TreeMap<>();
    Set<Tuple.Key> seen = new HashSet<>();
    Coverage coverage = coverage(device, end, end);
    Rewind rewind = new Rewind(history, device);
    boolean whole =
        rewind.from(
            end,
            coverage.lives().stream()
                .filter(life -> life.incarnation() == coverage.incarnationAt(end))
                .toList(),
            record -> {
              if (seen.add(record.tuple().key())
                  && record.op().adds()
                  && record.source() instanceof Source.Line near
                  && near.file().equals(file)
                  && near.line() >= first
                  && near.line() <= last) {
                lines.putIfAbsent(near.line(), record);
              }
              return lines.size() <= last - first;
            });
    rewind.lacking().ifPresent(reason -> missing.add(new Missing(device, reason)));
    return listing(end, end, !whole, lines.values());
  }

  /** As in a diagnosis, the end is pulled back to the marks of devices that are a little behind. */
  private long end(List<String> devices, @Nullable Instant until) {
    long end = until == null ? history.now() : Math.min(history.now(), Times.of(until));
    history.including(devices, end);
    for (String device : devices) {
      if (history.mark(device) >= history.now() - Lagging.AFTER_MICROS) {
        end = Math.min(end, history.mark(device));
      }
    }
    return end;
  }

  private long start(long since, long end) {
    require(
        since <= Math.min(history.now(), end + Lagging.AFTER_MICROS),
        "the window begins at %s, after its end",
        Times.format(since));
    return Math.max(1, Math.min(since, end));
  }

  private List<String> listed(String relation, long time) {
    return select(Read.Select.at(Relations.INVENTORY_DEVICE, relation, KeyFilter.ALL, time))
        .stream()
        .map(record -> record.tuple().text("device"))
        .toList();
  }

  private List<StateRecord> select(Read.Select... reads) {
    List<Result<StateRecord>> results = history.read(List.of(reads));
    List<StateRecord> found = new ArrayList<>();
    for (int i = 0; i < reads.length; i++) {
      coverage(reads[i].device(), reads[i].since(), reads[i].until());
      found.addAll(results.get(i).items());
    }
    return found;
  }

  /** Notes the device as missing unless the whole span is known. */
  private Coverage coverage(String device, long since, long until) {
    Coverage coverage = requireNonNull(history.including(List.of(device), until).get(device));
    coverage
        .unknownDuring(since, until)
        .ifPresent(reason -> missing.add(new Missing(device, reason)));
    return coverage;
  }

  private static List<StateRecord> latest(List<StateRecord> records, int limit) {
    return records.subList(Math.max(0, records.size() - limit), records.size());
  }

  private Listing listing(
      long since, long until, boolean truncated, Collection<StateRecord> records) {
    return new Listing(
        missing,
        Window.of(since, until),
        truncated,
        records.stream().map(record -> Vertex.of(record, List.of())).toList());
  }
}
