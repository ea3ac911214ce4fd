package io.fabricwise.adapters.frr;

import static java.util.Objects.requireNonNullElse;

import io.fabricwise.adapters.config.Outline;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * FRR loads a file from the top. It refuses a line about a neighbour or peer-group that a later
 * line makes, a second group for a neighbour, and a second {@code router bgp} with another number.
 * The rules know no order.
 */
final class LoadOrder {
  private static final Pattern NEIGHBOR =
      Pattern.compile("(?:no )?neighbor (\\S+) (?:.*\\bpeer-group (\\S+)|.*)");
  private static final Pattern MAKES =
      Pattern.compile("neighbor (\\S+) (interface|remote-as|peer-group)\\b.*");
  private static final Pattern ROUTER = Pattern.compile("router bgp (\\S+)");

  private LoadOrder() {}

  /** The lines may be a part of a file, so what none of them makes is taken to be made above. */
  static List<Integer> misplaced(List<String> lines) {
    List<Outline.Line> outline = Outline.of(lines);
    Map<String, Integer> madeAt = new HashMap<>();
    for (Outline.Line line : outline) {
      Matcher makes = MAKES.matcher(line.text());
      if (makes.matches()) {
        madeAt.putIfAbsent(makes.group(1), line.number());
      }
    }
    List<Integer> misplaced = new ArrayList<>();
    Map<String, String> groups = new HashMap<>();
    String router = "";
    for (Outline.Line line : outline) {
      Matcher names = NEIGHBOR.matcher(line.text());
      if (ROUTER.matcher(line.text()).matches()) {
        router = router.isEmpty() ? line.text() : router;
        if (!router.equals(line.text())) {
          misplaced.add(line.number());
        }
      } else if (names.matches()) {
        String group = requireNonNullElse(names.group(2), "");
        int made = Math.max(madeAt.getOrDefault(names.group(1), 0), madeAt.getOrDefault(group, 0));
        if (made > line.number()
            || (!group.isEmpty()
                && !groups.computeIfAbsent(names.group(1), _ -> group).equals(group))) {
          misplaced.add(line.number());
        }
      }
    }
    return misplaced;
  }
}
