package io.fabricwise.adapters.openflow;

import com.google.common.cache.CacheBuilder;
import io.fabricwise.adapters.config.ConfigWatcher;
import io.fabricwise.adapters.config.ConfigWatcher.Change;
import io.fabricwise.adapters.config.Statement;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.Value;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The lines of the flow and group files, and which record last changed each. Thread-safe. */
final class FlowFiles {
  static final String FLOWS = ".flows";
  static final String GROUPS = ".groups";

  private static final int MAX_FORMER_LINES = 200_000;
  private static final Pattern DROPS = Pattern.compile("\\bdrop\\b");
  private static final FlowSyntax AS_WRITTEN = new FlowSyntax(Port::cut);

  /**
   * A line's text, and the change that wrote it or took it away.
   *
   * @param savedNanos when that was seen; the same for all that was saved together
   */
  record Line(String text, RecordId id, long savedNanos) {}

  private final Map<Tuple.Key, Line> lines = new HashMap<>();

  /** What a line said before its last change. */
  private final Map<Tuple.Key, Line> former =
      CacheBuilder.newBuilder().maximumSize(MAX_FORMER_LINES).<Tuple.Key, Line>build().asMap();

  private @Nullable ConfigWatcher watcher;

  /** The files' dialect. A line is keyed as the switch keys its entry, so an edit replaces it. */
  static List<Statement> read(String file, List<String> lines) {
    List<Statement> statements = new ArrayList<>();
    for (int i = 0; i < lines.size(); i++) {
      String text = lines.get(i).split("#", -1)[0].strip();
      Optional<Tuple.Key> key =
          file.endsWith(FLOWS)
              ? AS_WRITTEN
                  .flow(text)
                  .filter(flow -> isPlain(text, Stream.of(flow.effect())))
                  .map(flow -> key(file, flow.key()))
              : file.endsWith(GROUPS)
                  ? AS_WRITTEN
                      .group(text)
                      .filter(
                          group ->
                              isPlain(text, group.buckets().stream().map(Group.Bucket::effect)))
                      .map(group -> key(file, group.id()))
                  : Optional.empty();
      if (key.isPresent()) {
        statements.add(
            new Statement(
                Tuple.of(key.get().relation(), key.get().fields(), Map.of("text", text)), i + 1));
      }
    }
    return statements;
  }

  /** A line that drops has no output, so a lone word after that is no port. */
  private static boolean isPlain(String text, Stream<Effect> effects) {
    return FlowWords.areKnown(
        text,
        effects
            .filter(effect -> effect.kind() == Effect.Kind.OUTPUT && !DROPS.matcher(text).find())
            .map(Effect::target)
            .collect(Collectors.toSet()));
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
  synchronized void follow(ConfigWatcher fresh) {
    lines.clear();
    watcher = fresh;
    take(fresh.statements());
  }

  /** Until the next {@link #follow}, no line asks for anything. */
  synchronized void forget() {
    watcher = null;
    lines.clear();
    former.clear();
  }

  /** Takes in whatever has been saved by now. */
  synchronized void refresh() throws IOException {
    if (watcher != null) {
      take(watcher.poll());
    }
  }

  private void take(List<Change> changes) {
    long now = System.nanoTime();
    for (Change change : changes) {
      Tuple.Key key = change.tuple().key();
      Line before =
          change.removed()
              ? lines.remove(key)
              : lines.put(key, new Line(change.tuple().text("text"), change.id(), now));
      if (before != null) {
        former.put(key, new Line(before.text(), change.id(), now));
      }
    }
  }

  /** The line with this key, if its text passes the test. */
  synchronized Optional<Line> asking(Tuple.Key key, Predicate<String> says) {
    return saying(lines.get(key), says);
  }

  /** The edit or deletion with which the line's text stopped passing the test. */
  synchronized Optional<Line> withdrawing(Tuple.Key key, Predicate<String> says) {
    return asking(key, says).isPresent() ? Optional.empty() : saying(former.get(key), says);
  }

  /** The texts of a file's lines that were written with one change, or after it. */
  synchronized List<String> writtenSince(String file, long savedNanos) {
    return lines.entrySet().stream()
        .filter(line -> line.getValue().savedNanos() - savedNanos >= 0)
        .filter(line -> Value.of(file).equals(line.getKey().fields().get("file")))
        .map(line -> line.getValue().text())
        .toList();
  }

  private static Optional<Line> saying(@Nullable Line line, Predicate<String> says) {
    return Optional.ofNullable(line).filter(each -> says.test(each.text()));
  }
}
