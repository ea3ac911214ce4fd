package io.fabricwise.recorder.upkeep;

import java.io.IOException;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps two nodes that cannot reach each other, and so both come first in their own view, from
 * ending each other's sweeps for ever. Two may still begin at once: the later {@link SweepTerm}
 * then wins, and the other waits here.
 */
final class Leadership {
  private static final Logger LOG = LoggerFactory.getLogger(Leadership.class);

  private final Nodes nodes;
  private volatile boolean leading;

  Leadership(Nodes nodes) {
    this.nodes = nodes;
  }

  /** Leads a sweep, unless a node is at one whom any peer can reach. */
  void unlessTaken(Upkeep.Step sweep) throws IOException, InterruptedException {
    List<String> unseen = nodes.others().stream().filter(node -> !nodes.isUp(node)).toList();
    if (anySays(nodes.others(), new Call.Leading(unseen))) {
      return;
    }
    leading = true;
    try {
      sweep.run();
    } finally {
      leading = false;
    }
  }

  boolean answer(Call.Leading call) throws InterruptedException {
    return leading || anySays(call.others(), new Call.Leading(List.of()));
  }

  private boolean anySays(List<String> those, Call.Leading call) throws InterruptedException {
    for (String node : those) {
      try {
        if (nodes.isUp(node) && nodes.ask(node, call)) {
          return true;
        }
      } catch (IOException downOrOlder) {
        LOG.debug("{} does not say whether it leads a sweep", node, downOrOlder);
      }
    }
    return false;
  }
}
