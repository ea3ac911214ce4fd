package io.fabricwise.diagnosis.loss.counts;

import com.google.common.collect.Lists;
import io.fabricwise.diagnosis.loss.tables.Leak;
import io.fabricwise.diagnosis.loss.tables.PathHistory;
import io.fabricwise.diagnosis.read.Inventory;
import io.fabricwise.diagnosis.trace.Branch;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.packet.RackPair;
import io.fabricwise.rules.forwarding.HeaderSpace;
import io.fabricwise.rules.forwarding.Ports;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * The probes between two racks. They stand in where the switches keep no counts, report no drops,
 * and speak only for their own headers.
 */
public record Probes(String sender, String receiver, List<HeaderSpace> headers) {
  /** Real switches spread a few dozen flows unevenly, so a path may take this much more. */
  private static final double UNEVEN = 0.3;

  /** So many take every way that any of them takes, since they use 64 source ports in turn. */
  static final long EVERY_WAY = 100;

  public static Optional<Probes> between(Inventory inventory, RackPair pair) {
    List<List<Tuple>> ends = inventory.probes(pair);
    List<HeaderSpace> headers = new ArrayList<>();
    for (List<Tuple> both : Lists.cartesianProduct(ends)) {
      Tuple to = both.getLast();
      Ports port = new Ports.One((int) to.number("port"));
      headers.add(new HeaderSpace(both.getFirst().prefix("address"), to.prefix("address"), port));
    }
    return headers.isEmpty()
        ? Optional.empty()
        : Optional.of(new Probes(device(ends.getFirst()), device(ends.getLast()), headers));
  }

  private static String device(List<Tuple> probe) {
    return probe.getFirst().text("device");
  }

  /** The most of the probes that a leak can lose at some moment of {@code [from, to]}. */
  double mostLostTo(Leak leak, long from, long to) {
    double most = 0;
    for (PathHistory.Phase phase :
        leak.path().during(Math.max(from, leak.from()), Math.min(to, leak.to() - 1))) {
      for (Branch branch : phase.failing()) {
        if (branch.site().equals(leak.site())
            && headers.stream().anyMatch(branch.headers()::overlaps)) {
          boolean whole = branch.headers().equals(leak.path().flow().headers());
          most = Math.max(most, whole ? phase.lostShare(leak.site()::equals) + UNEVEN : 1);
        }
      }
    }
    return most;
  }
}
