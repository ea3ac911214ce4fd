package io.fabricwise.cli.text;

import io.fabricwise.model.Source;
import io.fabricwise.model.answer.Vertex;
import io.fabricwise.model.api.ChangeList;
import java.util.ArrayList;
import java.util.List;

/** The text of {@code changes}. */
public final class ChangesText {
  private ChangesText() {}

  public static List<String> of(ChangeList changes) {
    List<String> lines = new ArrayList<>(Words.limits(changes.missing(), List.of()));
    String part = changes.truncated() ? "The latest " : "";
    lines.add(
        Words.counted(changes.complete(), part, changes.records().size(), "change")
            + ", "
            + Words.window(changes.window()));
    for (Vertex change : changes.records()) {
      lines.add(Words.time(change.time()) + "  " + Words.vertex(change) + author(change));
    }
    if (changes.truncated()) {
      lines.add(
          changes.next() == null
              ? "For the older ones, raise --limit."
              : "For the older ones, add: --before " + changes.next());
    }
    if (!changes.allDevices()) {
      lines.add("Config lines that a switch or controller records itself need --device NAME.");
    }
    return lines;
  }

  private static String author(Vertex change) {
    return change.source() instanceof Source.Line line && !line.author().isEmpty()
        ? "  by " + line.author()
        : "";
  }
}
