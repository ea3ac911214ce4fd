package io.fabricwise.diagnosis.loss.counts;

import io.fabricwise.rules.forwarding.HeaderSet;
import java.util.ArrayList;
import java.util.List;

/**
 * Which headers' silence reaches right up to a stretch. Headers may come into use unseen while the
 * pair sends nothing, or under other headers' drops. So a pause ends a silence, and drops pass one
 * on only while the headers that were blamed for them can still explain the next. Takes stretches
 * in order of beginning.
 */
final class QuietHeaders {
  /** Headers that count as silent until a time, beside those that fed the same counter. */
  private record Quiet(HeaderSet headers, long to, HeaderSet blamed) {}

  private final Ledger ledger;
  private final List<Quiet> recent = new ArrayList<>();

  QuietHeaders(Ledger ledger) {
    this.ledger = ledger;
  }

  void addSilent(Stretch stretch) {
    long resumed = ledger.resumedBy(stretch.to() - 1);
    boolean tried = ledger.steady(stretch).stream().anyMatch(each -> each.from >= resumed);
    HeaderSet inherited = reaching(stretch, resumed);
    HeaderSet quiet = tried ? stretch.headers : stretch.headers.intersection(inherited);
    recent.add(new Quiet(quiet, stretch.to(), HeaderSet.NONE));
  }

  void addDropping(Stretch stretch, HeaderSet blamed) {
    recent.add(new Quiet(stretch.headers.minus(blamed), stretch.to(), blamed));
  }

  /** Those whose silence lasts until the first drop of this stretch. */
  HeaderSet upTo(Stretch dropping) {
    long firstDrop = dropping.dropping(dropping.from(), dropping.to()).getFirst().from;
    return reaching(dropping, ledger.resumedBy(firstDrop));
  }

  private HeaderSet reaching(Stretch stretch, long resumed) {
    long lastTraffic = ledger.lastTrafficBy(stretch.from());
    recent.removeIf(each -> each.to() < lastTraffic || each.headers().isEmpty());
    return recent.stream()
        .filter(each -> each.to() > resumed && each.blamed().minus(stretch.headers).isEmpty())
        .map(Quiet::headers)
        .reduce(HeaderSet.NONE, HeaderSet::union);
  }
}
