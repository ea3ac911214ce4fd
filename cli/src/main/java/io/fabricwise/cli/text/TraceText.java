package io.fabricwise.cli.text;

import io.fabricwise.model.answer.PairTrace;
import io.fabricwise.model.answer.PairTrace.Way;
import io.fabricwise.model.packet.Outcome;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;

/** A trace as people read it. */
public final class TraceText {
  private TraceText() {}

  public static List<String> of(PairTrace trace) {
    List<String> lines = new ArrayList<>(Words.limits(trace.missing(), trace.lagging()));
    lines.add("By the recorded tables at " + Words.time(trace.at()));
    direction(lines, "There", trace.racks().src(), trace.racks().dst(), trace.forward());
    direction(lines, "Back", trace.racks().dst(), trace.racks().src(), trace.reply());
    trace
        .unseen()
        .forEach(
            part -> lines.add("Not seen on " + Words.list(part.devices()) + ": " + part.part()));
    return lines;
  }

  private static void direction(List<String> lines, String name, int src, int dst, List<Way> ways) {
    if (ways.isEmpty()) {
      return;
    }
    lines.add("");
    lines.add(name + ", rack " + src + " to rack " + dst + ":");
    for (Way way : ways) {
      boolean delivered = way.outcome() == Outcome.DELIVERED;
      boolean placed = !delivered && way.outcome() != Outcome.LOOP;
      lines.add(
          "  "
              + Words.share(way.share())
              + " "
              + Words.outcome(way.outcome())
              + (placed ? " at " + Words.list(way.hops().getLast()) : ""));
      lines.add("    " + hops(way));
      if (!way.headers().isEmpty()) {
        lines.add("    only " + Words.list(way.headers()));
      }
      if (!delivered && !way.entries().isEmpty()) {
        lines.add("    last entry: fabricwise explain " + way.entries().getLast());
      }
    }
  }

  /** One switch of each hop, and how many others share it. */
  private static String hops(Way way) {
    return way.hops().stream()
        .map(hop -> hop.getFirst() + (hop.size() == 1 ? "" : " (+" + (hop.size() - 1) + ")"))
        .collect(Collectors.joining(" > "));
  }
}
