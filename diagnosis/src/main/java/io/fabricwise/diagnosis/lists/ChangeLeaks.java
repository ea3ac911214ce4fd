package io.fabricwise.diagnosis.lists;

import io.fabricwise.diagnosis.loss.Incidents;
import io.fabricwise.diagnosis.loss.counts.PairCounts;
import io.fabricwise.diagnosis.loss.tables.Leak;
import io.fabricwise.diagnosis.loss.tables.Origins;
import io.fabricwise.diagnosis.loss.tables.Spell;
import io.fabricwise.diagnosis.read.Ancestry;
import io.fabricwise.diagnosis.read.Known;
import io.fabricwise.diagnosis.read.Lack;
import io.fabricwise.diagnosis.trace.Findings;
import io.fabricwise.diagnosis.trace.Site;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.Relations;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.answer.CauseRelation;
import io.fabricwise.model.answer.RootCause;
import io.fabricwise.model.packet.Outcome;
import io.fabricwise.rules.forwarding.EntryCheck;
import io.fabricwise.rules.forwarding.HeaderSet;
import io.fabricwise.rules.forwarding.HeaderSpace;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Which of a spell's leaks are one of its causes' own. A filter on some headers is a cause of any
 * wider loss beside it, since its headers would still be lost without that. Yet it takes only what
 * its own switches deny, and its drops are no other fault's.
 *
 * @param explainer finds the causes of some leaks at a moment
 */
record ChangeLeaks(
    NamedChange change,
    Ancestry ancestry,
    PairCounts counts,
    BiFunction<Spell, Long, Known<Incidents.Explained>> explainer) {

  /**
   * @param filtering the switches of its filters, which name the loss if no leak is its own
   */
  record Own(Spell spell, List<String> filtering) {}

  /**
   * @param findings those of the whole spell at that moment, which name the change
   * @param made when the change was
   */
  Known<Own> among(Spell spell, long moment, Findings findings, long made) {
    Collection<List<Leak>> byEntry =
        spell.leaks().stream()
            .collect(
                Collectors.groupingBy(
                    leak -> List.of(leak.site().outcome(), leak.site().detail()),
                    LinkedHashMap::new,
                    Collectors.toList()))
            .values();
    if (byEntry.size() == 1 && findings.relation() != CauseRelation.EACH_SUFFICIENT) {
      return Known.fully(new Own(spell, List.of()));
    }
    List<StateRecord> filters = filters(findings);
    boolean narrow =
        !filters.isEmpty()
            && filters.stream()
                .allMatch(
                    filter ->
                        spell.leaks().stream().allMatch(leak -> isNarrow(filter.tuple(), leak)));
    List<Leak> own = new ArrayList<>();
    List<Leak> foreign = new ArrayList<>();
    List<Lack> lacks = new ArrayList<>();
    for (List<Leak> leaks : byEntry) {
      Spell alone = spell.withLeaks(leaks);
      boolean denies = leaks.getFirst().site().outcome() == Outcome.ACL_DENY;
      boolean isOwn = !narrow || (denies && isAt(filters, leaks));
      if (denies
          && (narrow
              ? !isOwn
              : byEntry.size() > 1 && leaks.stream().allMatch(ChangeLeaks::isOfSomeHeaders))) {
        Known<Incidents.Explained> found = explainer.apply(alone, alone.moment(moment));
        Findings its = found.value().findings();
        lacks.addAll(found.lacks());
        isOwn = narrow ? isAt(filters(its), leaks) : its.causes().stream().anyMatch(change::is);
      }
      (isOwn ? own : foreign).addAll(leaks);
    }
    if (own.isEmpty() && !narrow) {
      return new Known<>(new Own(spell, List.of()), lacks);
    }
    own.sort(Comparator.comparingLong(Leak::from));
    return new Known<>(
        new Own(
            spell.withLeaks(own),
            filters.stream().map(StateRecord::device).distinct().sorted().toList()),
        lacks);
  }

  /** The records of filters that these findings show the change to have brought or taken. */
  private List<StateRecord> filters(Findings findings) {
    Set<RecordId> named =
        findings.causes().stream()
            .filter(change::is)
            .map(RootCause::vertex)
            .collect(Collectors.toSet());
    List<RecordId> shown =
        Stream.concat(
                findings.proof().stream(),
                findings.branches().stream().flatMap(branch -> branch.records().stream()))
            .distinct()
            .toList();
    List<StateRecord> filters =
        Ancestry.found(ancestry.records(named.isEmpty() ? List.of() : shown)).stream()
            .filter(
                record -> isFilter(record.tuple()) && EntryCheck.problem(record.tuple()).isEmpty())
            .toList();
    Map<RecordId, Ancestry.Link> origins = Origins.byRecord(ancestry, filters);
    return filters.stream()
        .filter(
            filter ->
                origins.get(filter.id()) instanceof Ancestry.Link.To(StateRecord origin)
                    && named.contains(origin.id()))
        .toList();
  }

  private static boolean isFilter(Tuple entry) {
    return entry.relation().equals(Relations.ACL)
        || (entry.relation().equals(Relations.FLOW)
            && "deny".equals(String.valueOf(entry.find("action"))));
  }

  /** A permit that went leaves its packets to any deny on its switch. */
  private static boolean isAt(List<StateRecord> filters, List<Leak> leaks) {
    return filters.stream()
        .anyMatch(
            filter ->
                leaks.stream()
                    .anyMatch(
                        leak ->
                            leak.site().device().equals(filter.device())
                                && (!filter.op().adds()
                                    || leak.site()
                                        .detail()
                                        .equals(Site.detailOf(filter.tuple())))));
  }

  private static boolean isNarrow(Tuple filter, Leak leak) {
    HeaderSpace all = leak.path().flow().headers();
    return filter.number("port") != 0
        || !filter.prefix("src").contains(all.src())
        || !filter.prefix("dst").contains(all.dst());
  }

  private static boolean isOfSomeHeaders(Leak leak) {
    return !leak.branch().sent().contains(new HeaderSet(List.of(leak.path().flow().headers())));
  }
}
