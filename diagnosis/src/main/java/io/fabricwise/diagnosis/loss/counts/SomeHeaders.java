package io.fabricwise.diagnosis.loss.counts;

import io.fabricwise.diagnosis.loss.tables.PairPaths;
import io.fabricwise.diagnosis.read.Durations;
import io.fabricwise.model.history.History;
import io.fabricwise.model.history.Read;
import io.fabricwise.model.packet.Outcome;
import io.fabricwise.model.packet.Packet;
import io.fabricwise.model.packet.RackPair;
import io.fabricwise.rules.forwarding.HeaderSpace;

/**
 * Counts are of a whole pair. A few packets that they do not account for may be every packet of the
 * one port or host that a question is about.
 */
public final class SomeHeaders {
  static final int PACKETS_TO_LOOK_AT = 10_000;

  private SomeHeaders() {}

  /** Whether stray packets would be a spell if they were of these paths, and may be. */
  public static boolean mayBeLost(
      History history, RackPair pair, PairPaths asked, long stray, long until) {
    return LossRuns.isSignificant(stray, stray)
        && asked.paths().stream()
            .filter(path -> !path.during(until, until).isEmpty())
            .noneMatch(
                path ->
                    path.flow().dst().switches().stream()
                        .anyMatch(tor -> arrive(history, pair, tor, path.flow().headers(), until)));
  }

  private static boolean arrive(
      History history, RackPair pair, String tor, HeaderSpace headers, long until) {
    Read.Packets latest =
        new Read.Packets(tor, pair, until - Durations.PULL_BACK, until, PACKETS_TO_LOOK_AT);
    return history.read(latest).items().stream()
        .map(Packet::flow)
        .anyMatch(
            flow ->
                flow.outcome() == Outcome.DELIVERED
                    && HeaderSpace.of(flow.header()).overlaps(headers));
  }
}
