package io.fabricwise.diagnosis.loss;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.Table;
import com.google.common.collect.TreeRangeSet;
import io.fabricwise.diagnosis.loss.tables.FlowClass;
import io.fabricwise.diagnosis.loss.tables.HeardOrder;
import io.fabricwise.diagnosis.loss.tables.Leak;
import io.fabricwise.diagnosis.loss.tables.Origins;
import io.fabricwise.diagnosis.loss.tables.PathHistory;
import io.fabricwise.diagnosis.loss.tables.RecordedForwarding;
import io.fabricwise.diagnosis.loss.tables.Recoveries;
import io.fabricwise.diagnosis.loss.tables.Spell;
import io.fabricwise.diagnosis.loss.tables.StartUp;
import io.fabricwise.diagnosis.loss.tables.Transients;
import io.fabricwise.diagnosis.read.Ancestry;
import io.fabricwise.diagnosis.read.Known;
import io.fabricwise.diagnosis.read.MissingEvidence;
import io.fabricwise.diagnosis.trace.Branch;
import io.fabricwise.diagnosis.trace.Site;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Sets a window's loss that is no outage apart: transients, start-up, and what clocks make up. */
final class PassingLoss implements RecordedForwarding.Passing {
  /** What was missing to judge a leak. It matters only if nothing later is the answer. */
  private record Doubt(Leak leak, List<MissingEvidence> lacks) {}

  private final List<Leak> lasting = new ArrayList<>();
  private final List<Leak> transients = new ArrayList<>();
  private final List<Leak> startUp = new ArrayList<>();
  private final List<Doubt> doubts = new ArrayList<>();
  private final Table<Site, FlowClass, RangeSet<Long>> passing = HashBasedTable.create();

  PassingLoss(Scope scope, Ancestry ancestry, Incidents incidents, Scope.Span span) {
    List<Leak> shown =
        scope.paths().leaks().stream()
            .filter(it -> it.overlaps(span.since(), span.until()))
            .toList();
    sort(shown, scope, ancestry, incidents, span);
    if (lasting.size() < shown.size()) {
      shown.forEach(leak -> spans(leak).add(Range.closedOpen(leak.from(), leak.to())));
      for (Leak leak : lasting) {
        spans(leak).remove(requireNonNull(spans(leak).rangeContaining(leak.from())));
      }
      passing.values().removeIf(RangeSet::isEmpty);
    }
  }

  private RangeSet<Long> spans(Leak leak) {
    return passing.row(leak.site()).computeIfAbsent(leak.path().flow(), _ -> TreeRangeSet.create());
  }

  private void sort(
      List<Leak> shown, Scope scope, Ancestry ancestry, Incidents incidents, Scope.Span span) {
    long until = span.until();
    boolean pulledBack = until < scope.span().until();
    Predicate<List<Leak>> wereSeen = leaks -> scope.counts().lostTo(leaks, until) > 0;
    Transients rerouting = new Transients(scope.history(), ancestry, incidents::isOnlyFailures);
    StartUp first =
        new StartUp(
            scope.history(), ancestry, leak -> wereSeen.test(List.of(leak)), incidents::hasCause);
    // Each brief leak is judged by its origin, and a rollout has one on every spine: read them at
    // once.
    var _ =
        Origins.byRecord(
            ancestry,
            shown.stream()
                .filter(
                    it ->
                        Leak.mayBeRerouting(it.site().outcome())
                            && Transients.isShort(it.from(), it))
                .flatMap(it -> it.begunBy().stream())
                .toList());
    Recoveries recoveries = new Recoveries(ancestry);
    List<Leak> latePorts = new ArrayList<>();
    for (Leak whole : shown.stream().filter(it -> !recoveries.isOnlyClocks(it)).toList()) {
      Leak leak = whole.within(span.since(), until);
      if (recoveries.mayBeClocks(whole)) {
        (wereSeen.test(List.of(whole)) ? lasting : latePorts).add(leak);
      } else {
        doubts.add(new Doubt(leak, recoveries.undecided(whole).stream().toList()));
        Known<Boolean> starting = first.includes(whole, until);
        Known<Boolean> passes =
            starting.value()
                ? Known.fully(false)
                : rerouting.include(whole, span.since(), until, pulledBack);
        (starting.value() ? startUp : passes.value() ? transients : lasting).add(leak);
        doubts.add(new Doubt(leak, starting.lacks()));
        doubts.add(new Doubt(leak, passes.lacks()));
      }
    }
    List<Leak> repeated = new ArrayList<>(Transients.addingUp(transients, until));
    repeated.addAll(Transients.addingUp(latePorts, until));
    transients.addAll(latePorts);
    transients.removeAll(new HashSet<>(repeated));
    lasting.addAll(repeated);
    lasting.sort(Comparator.comparingLong(Leak::from));
    Set<Leak> unproven = new HashSet<>();
    for (Spell spell : Spell.of(lasting)) {
      if (HeardOrder.mayExplain(scope.history(), ancestry, spell)
          && !wereSeen.test(spell.leaks())) {
        unproven.addAll(spell.leaks());
        transients.addAll(spell.leaks());
      }
    }
    lasting.removeAll(unproven);
    transients.sort(Comparator.comparingLong(Leak::from));
  }

  @Override
  public boolean includes(PathHistory path, Site site, long time) {
    RangeSet<Long> spans = passing.isEmpty() ? null : passing.get(site, path.flow());
    return spans != null && spans.contains(time);
  }

  /** The other leaks, in order. */
  List<Leak> lasting() {
    return lasting;
  }

  List<Leak> transients() {
    return transients;
  }

  /** What was missing to judge the leaks that outlast a moment. */
  List<MissingEvidence> lacksAfter(long time) {
    return doubts.stream()
        .filter(it -> it.leak().to() > time)
        .flatMap(it -> it.lacks().stream())
        .toList();
  }

  /** Whether all that a flow class loses at a moment, it loses to start-up. */
  boolean isStarting(PathHistory path, long time) {
    Set<Site> starting =
        startUp.stream()
            .filter(leak -> leak.path().equals(path) && leak.covers(time))
            .map(Leak::site)
            .collect(Collectors.toSet());
    return path.at(time).failing().stream().map(Branch::site).allMatch(starting::contains);
  }
}
