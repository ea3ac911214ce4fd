package io.fabricwise.adapters.openflow;

import com.google.common.cache.CacheBuilder;
import io.fabricwise.adapters.config.ConfigWatcher;
import io.fabricwise.adapters.config.ConfigWatcher.Change;
import io.fabricwise.adapters.config.Statement;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.Tuple;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** The lines of the flow and group files, and which record last changed each. Thread-safe. */
final class FlowFiles {
  static final String FLOWS = ".flows";
  static final String GROUPS = ".groups";

  private static final int MAX_FORMER_LINES = 200_000;
  private static final FlowSyntax AS_WRITTEN = new FlowSyntax(UnaryOperator.identity());

  private final Map<Tuple.Key, Change> lines = new HashMap<>();

  /** What a line said before its last change, with that change's record. */
  private final Map<Tuple.Key, Change> former =
      CacheBuilder.newBuilder().maximumSize(MAX_FORMER_LINES).<Tuple.Key, Change>build().asMap();

  private @Nullable ConfigWatcher watcher;

  /** The files' dialect. A line is keyed as the switch keys its entry, so an edit replaces it. */
  static List<Statement> read(String file, List<String> lines) {
    List<Statement> statements = new ArrayList<>();
    for (int i = 0; i < lines.size(); i++) {
      String text = lines.get(i).split("#", -1)[0].strip();
      Optional<Tuple.Key> key =
          file.endsWith(FLOWS)
              ? AS_WRITTEN.flow(text).map(flow -> key(file, flow.key()))
              : file.endsWith(GROUPS)
                  ? AS_WRITTEN.group(text).map(group -> key(file, group.id()))
                  : Optional.empty();
      if (key.isPresent()) {
        statements.add(
            new Statement(
                Tuple.of(key.get().relation(), key.get().fields(), Map.of("text", text)), i + 1));
      }
    }
    return statements;
  }

  static Tuple.Key key(String file, Flow.Key flow) {
    return Tuple.Key.of(
        "flow_line",
        Map.of(
            "file",
            file,
            "table",
            flow.table(),
            "priority",
            flow.priority(),
            "match",
            flow.match().toString()));
  }

  static Tuple.Key key(String file, String group) {
    return Tuple.Key.of("group_line", Map.of("file", file, "group", group));
  }

  /** Starts again from what a new watcher finds. */
  synchronized void follow(ConfigWatcher fresh) throws IOException {
    lines.clear();
    watcher = fresh;
    refresh();
  }

  /** Until the next {@link #follow}, no line asks for anything. */
  synchronized void forget() {
    watcher = null;
    lines.clear();
    former.clear();
  }

  /** Takes in whatever has been saved by now. */
  synchronized void refresh() throws IOException {
    for (Change change : watcher == null ? List.<Change>of() : watcher.poll()) {
      Tuple.Key key = change.tuple().key();
      Change before = change.removed() ? lines.remove(key) : lines.put(key, change);
      if (before != null) {
        former.put(key, new Change(before.tuple(), change.id(), true));
      }
    }
  }

  /** The line with this key, if its text passes the test. */
  synchronized Optional<RecordId> asking(Tuple.Key key, Predicate<String> says) {
    return saying(lines.get(key), says);
  }

  /** The edit or deletion with which the line's text stopped passing the test. */
  synchronized Optional<RecordId> withdrawing(Tuple.Key key, Predicate<String> says) {
    return asking(key, says).isPresent() ? Optional.empty() : saying(former.get(key), says);
  }

  private static Optional<RecordId> saying(@Nullable Change line, Predicate<String> says) {
    return Optional.ofNullable(line)
        .filter(each -> says.test(each.tuple().text("text")))
        .map(Change::id);
  }
}
