package io.fabricwise.diagnosis.loss.counts;

import io.fabricwise.diagnosis.loss.tables.FlowClass;
import io.fabricwise.diagnosis.loss.tables.PairPaths;
import io.fabricwise.diagnosis.loss.tables.PathHistory;
import io.fabricwise.diagnosis.read.QuietKeys;
import io.fabricwise.diagnosis.trace.Branch;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.history.History;
import io.fabricwise.model.history.KeyFilter;
import io.fabricwise.model.history.Read;
import io.fabricwise.rules.forwarding.HeaderSet;
import java.util.List;
import java.util.Optional;

/**
 * When a filter that has stood for long began to deny some headers. Tracing all that time would
 * cost every question about a pair with one old deny, so only the filters' own edits are tried.
 */
final class FirstDenied {
  private static final int MOST_EDITS = 32;

  private FirstDenied() {}

  /** For headers that are denied at a time. Empty if no recorded edit before then shut them. */
  static Optional<Long> before(History history, PairPaths paths, HeaderSet headers, long time) {
    for (PathHistory path : paths.paths()) {
      for (PathHistory.Phase phase : path.during(time, time)) {
        Optional<Long> found =
            denies(phase.failing(), headers).stream()
                .findFirst()
                .flatMap(deny -> before(history, path.flow(), deny, headers, time, MOST_EDITS));
        if (found.isPresent()) {
          return found;
        }
      }
    }
    return Optional.empty();
  }

  private static Optional<Long> before(
      History history, FlowClass flow, Branch deny, HeaderSet headers, long time, int most) {
    Read.Select edits =
        new Read.Select(
            deny.last().device(),
            deny.last().matched().getLast().tuple().relation(),
            (deny.isFiltered()
                    ? KeyFilter.ALL.overlaps("src", flow.headers().src())
                    : KeyFilter.ALL)
                .overlaps("dst", flow.headers().dst()),
            flow.from(),
            time);
    History tables = new QuietKeys(history);
    List<StateRecord> latest = history.read(new Read.Latest(edits, most)).items().reversed();
    int left = most;
    for (long edited : latest.stream().map(StateRecord::time).distinct().toList()) {
      if (edited <= flow.from()) {
        return Optional.of(edited);
      }
      List<Branch> then = denies(flow.tracerAt(tables, edited - 1).trace().failing(), headers);
      if (!Branch.sent(then).contains(headers.intersection(deny.sent()))) {
        return Optional.of(edited);
      }
      // The deny may have moved here from another switch, whose edits then say when it began.
      if (--left > 0
          && !then.isEmpty()
          && then.stream().noneMatch(it -> it.last().device().equals(deny.last().device()))) {
        return before(history, flow, then.getFirst(), headers, edited - 1, left);
      }
    }
    return Optional.empty();
  }

  private static List<Branch> denies(List<Branch> failing, HeaderSet headers) {
    return failing.stream()
        .filter(branch -> branch.isBlocked() && branch.sent().overlaps(headers))
        .toList();
  }
}
