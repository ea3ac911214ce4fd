package io.fabricwise.adapters.config;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Ascii;
import com.google.common.primitives.Bytes;
import io.fabricwise.adapters.AdapterLoop;
import io.fabricwise.adapters.config.ConfigSource.Edit;
import io.fabricwise.adapters.config.ConfigSource.Revision;
import io.fabricwise.agent.Device;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.Source;
import io.fabricwise.model.Tuple;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Records what changes in a source's statements, on one device. Any thread may call it. */
public final class ConfigWatcher {
  public static final Duration POLL = Duration.ofMillis(100);

  /** Keeps a record within its size limit, even with the headings that a line stands under. */
  private static final int MAX_LINE = 4_096;

  private static final Logger LOG = LoggerFactory.getLogger(ConfigWatcher.class);

  /** A statement that came or went, and the record that says so. */
  public record Change(Tuple tuple, RecordId id, boolean removed) {}

  /** Opens a source afresh. */
  public interface Opener {
    ConfigSource open() throws IOException;
  }

  private record Said(String file, int line, String text, Tuple tuple) {}

  private record Step(Said said, boolean removed) {}

  private final Device device;
  private final ConfigSource source;
  private final Dialect dialect;
  private final Map<String, Map<Tuple.Key, Said>> files = new HashMap<>();

  /** For each key, the files that state it. The last by name counts. */
  private final Map<Tuple.Key, SortedMap<String, Said>> claims = new HashMap<>();

  private final Map<Tuple.Key, Change> recorded = new LinkedHashMap<>();
  private boolean restated;
  private @Nullable String unreadable;

  public ConfigWatcher(Device device, ConfigSource source, Dialect dialect) {
    this.device = device;
    this.source = source;
    this.dialect = dialect;
  }

  /** Opens the device only once the source has been read, and restates it. */
  public static ConfigWatcher begin(Supplier<Device> device, ConfigSource source, Dialect dialect)
      throws IOException {
    List<Edit> all = source.edits();
    ConfigWatcher watcher = new ConfigWatcher(device.get(), source, dialect);
    watcher.record(all);
    return watcher;
  }

  /** Records plain lines until the source fails. */
  public static AdapterLoop.Session session(Opener opener) {
    return device -> {
      try (ConfigSource source = opener.open()) {
        ConfigWatcher watcher = begin(device, source, Dialect.LINES);
        while (true) {
          Thread.sleep(POLL);
          watcher.poll();
        }
      }
    };
  }

  /** Records what has changed since the last call. The first call restates the device. */
  public synchronized List<Change> poll() throws IOException {
    List<Edit> edits = source.edits();
    for (Edit edit : edits) {
      if (files.containsKey(edit.file()) && isBinary(edit)) {
        unreadable = edit.file();
      }
    }
    if (unreadable != null) {
      // Going on would record that its lines were removed. A new watcher starts with a gap.
      throw new IOException(unreadable + " is no longer UTF-8 text");
    }
    return record(edits);
  }

  /** The statements in force, each with the record that made it so. */
  public synchronized List<Change> statements() {
    return List.copyOf(recorded.values());
  }

  private List<Change> record(List<Edit> edits) {
    List<Change> changes = new ArrayList<>();
    for (int from = 0, to = 0; from < edits.size(); from = to) {
      Set<String> seen = new TreeSet<>();
      while (to < edits.size() && seen.add(edits.get(to).file())) {
        to++;
      }
      recordTogether(edits.subList(from, to), changes);
    }
    if (!restated) {
      device.restated();
      restated = true;
    }
    return changes;
  }

  /** Files are compared together, so that a statement that moves between two is no change. */
  private void recordTogether(List<Edit> edits, List<Change> changes) {
    Map<Tuple.Key, Said> touched = new LinkedHashMap<>();
    Map<Tuple.Key, Edit> editOf = new HashMap<>();
    for (Edit edit : edits) {
      Map<Tuple.Key, Said> now = read(edit);
      Map<Tuple.Key, Said> before = files.getOrDefault(edit.file(), Map.of());
      files.compute(edit.file(), (_, _) -> now.isEmpty() ? null : now);
      before.forEach(
          (key, said) -> {
            claimsOf(key).remove(edit.file());
            touched.put(key, said);
            editOf.putIfAbsent(key, edit);
          });
      now.forEach(
          (key, said) -> {
            claimsOf(key).put(edit.file(), said);
            touched.putIfAbsent(key, said);
            editOf.put(key, edit);
          });
    }
    List<Step> steps = new ArrayList<>();
    touched.forEach(
        (key, old) -> {
          Map.Entry<String, Said> winner = claimsOf(key).lastEntry();
          Change current = recorded.get(key);
          if (winner == null) {
            claims.remove(key);
            steps.add(new Step(old, true));
          } else if (current == null || !current.tuple().equals(winner.getValue().tuple())) {
            steps.add(new Step(winner.getValue(), false));
          }
        });
    // A removal next to an insertion of the same line is how diagnosis knows one edit of it.
    steps.sort(
        Comparator.<Step, String>comparing(step -> step.said().file())
            .thenComparing(step -> step.said().tuple().relation())
            .thenComparingInt(step -> step.said().line()));
    for (Step step : steps) {
      changes.add(record(step, requireNonNull(editOf.get(step.said().tuple().key()))));
    }
  }

  private Change record(Step step, Edit edit) {
    Said said = step.said();
    Revision revision =
        step.removed() || !edit.file().equals(said.file())
            ? edit.revision()
            : edit.lineRevision().apply(said.line());
    Source line =
        new Source.Line(said.file(), said.line(), revision.name(), revision.author(), said.text());
    RecordId id =
        step.removed() ? device.delete(said.tuple(), line) : device.insert(said.tuple(), line);
    Change change = new Change(said.tuple(), id, step.removed());
    recorded.compute(said.tuple().key(), (_, _) -> step.removed() ? null : change);
    return change;
  }

  private SortedMap<String, Said> claimsOf(Tuple.Key key) {
    return claims.computeIfAbsent(key, _ -> new TreeMap<>());
  }

  private Map<Tuple.Key, Said> read(Edit edit) {
    Map<Tuple.Key, Said> statements = new LinkedHashMap<>();
    for (Masking.Shown each : source.masking().read(edit.file(), lines(edit), dialect)) {
      statements.put(
          each.tuple().key(), new Said(edit.file(), each.line(), each.text(), each.tuple()));
    }
    return statements;
  }

  private static boolean isBinary(Edit edit) {
    return edit.content() != null && Bytes.contains(edit.content(), (byte) 0);
  }

  private static List<String> lines(Edit edit) {
    if (isBinary(edit)) {
      LOG.warn("{} is binary or UTF-16, so it is left out until it is saved as UTF-8", edit.file());
      return List.of();
    }
    String text = edit.content() == null ? "" : new String(edit.content(), UTF_8);
    return text.replace("\uFEFF", "")
        .lines()
        .map(line -> Ascii.truncate(line, MAX_LINE, "..."))
        .toList();
  }
}
