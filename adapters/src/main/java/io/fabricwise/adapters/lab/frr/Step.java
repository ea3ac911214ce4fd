package io.fabricwise.adapters.lab.frr;

import java.util.ArrayList;
import java.util.List;

/** Something done to the lab's fabric. */
public sealed interface Step {
  Step undone();

  /** Takes a cable down, or brings it back. */
  record Cable(String router, String peer, boolean up) implements Step {
    @Override
    public Cable undone() {
      return new Cable(router, peer, !up);
    }
  }

  /**
   * Adds, removes or rewrites one line. An absent line is empty.
   *
   * @param within the lines that it stands under, outermost first
   */
  record Edit(String router, List<String> within, String before, String after) implements Step {
    public static Edit add(String router, String line, String... within) {
      return new Edit(router, List.of(within), "", line);
    }

    @Override
    public Edit undone() {
      return new Edit(router, within, /* before= */ after, /* after= */ before);
    }

    /** What an operator would type. */
    List<String> commands() {
      List<String> commands = new ArrayList<>(within);
      commands.add(after.isEmpty() ? "no " + before : after);
      return commands;
    }

    void applyTo(List<String> lines) {
      int start = 0;
      for (int depth = 0; depth < within.size(); depth++) {
        start +=
            lines.subList(start, lines.size()).indexOf(" ".repeat(depth) + within.get(depth)) + 1;
      }
      String indent = " ".repeat(within.size());
      List<String> rest = lines.subList(start, lines.size());
      if (before.isEmpty()) {
        rest.add(within.isEmpty() ? rest.size() : 0, indent + after);
      } else if (after.isEmpty()) {
        rest.remove(rest.indexOf(indent + before));
      } else {
        rest.set(rest.indexOf(indent + before), indent + after);
      }
    }
  }
}
