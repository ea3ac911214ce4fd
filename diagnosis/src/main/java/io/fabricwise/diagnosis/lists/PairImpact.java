package io.fabricwise.diagnosis.lists;

import static java.util.Objects.requireNonNull;

import io.fabricwise.diagnosis.loss.Incidents;
import io.fabricwise.diagnosis.loss.Losses;
import io.fabricwise.diagnosis.loss.counts.Claim;
import io.fabricwise.diagnosis.loss.counts.DropBounds;
import io.fabricwise.diagnosis.loss.counts.Traffic;
import io.fabricwise.diagnosis.loss.counts.Use;
import io.fabricwise.diagnosis.loss.tables.Leak;
import io.fabricwise.diagnosis.loss.tables.Origins;
import io.fabricwise.diagnosis.loss.tables.PathHistory;
import io.fabricwise.diagnosis.loss.tables.Spell;
import io.fabricwise.diagnosis.read.Ancestry;
import io.fabricwise.diagnosis.read.Durations;
import io.fabricwise.diagnosis.read.Known;
import io.fabricwise.diagnosis.read.Lack;
import io.fabricwise.diagnosis.timeline.HeaderClass;
import io.fabricwise.diagnosis.timeline.Outage;
import io.fabricwise.diagnosis.trace.Branch;
import io.fabricwise.diagnosis.trace.Findings;
import io.fabricwise.diagnosis.trace.Site;
import io.fabricwise.diagnosis.trigger.Trigger;
import io.fabricwise.diagnosis.trigger.Triggers;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.Times;
import io.fabricwise.model.answer.LossList;
import io.fabricwise.model.answer.RootCause;
import io.fabricwise.model.history.Reason;
import io.fabricwise.model.packet.Outcome;
import io.fabricwise.rules.forwarding.HeaderSet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What some changes lost of one pair's packets. Causes are those of one moment, so a spell is cut
 * into stages, each ending just before a further change shows, and judged from its end backward.
 */
final class PairImpact {
  /** One change's loss of one symptom. */
  private record Part(SortedSet<String> at, List<Claim> claims) {}

  private final Losses losses;
  private final Ancestry ancestry;
  private final List<NamedChange> wanted;
  private final Runnable onSearch;
  private final long until;
  private final Map<NamedChange, SortedMap<Outcome, Part>> parts = new LinkedHashMap<>();
  private final Map<NamedChange, List<Branch>> hidden = new LinkedHashMap<>();
  private final List<Lack> lacks = new ArrayList<>();

  PairImpact(Losses losses, Ancestry ancestry, List<NamedChange> wanted, Runnable onSearch) {
    this.losses = losses;
    this.ancestry = ancestry;
    this.wanted = wanted;
    this.onSearch = onSearch;
    until = losses.span().until();
  }

  /** For each change that is a cause at some moment, its own drops. */
  Known<Map<NamedChange, List<LossList.Drop>>> find() {
    if (!wanted.isEmpty()) {
      losses.faults().reversed().forEach(spell -> parts(spell).forEach(this::attribute));
    }
    Map<NamedChange, List<LossList.Drop>> drops = new LinkedHashMap<>();
    // A filter that another fault hides has lost no packet yet.
    hidden.forEach(
        (change, lost) -> {
          if (!parts.containsKey(change)) {
            lost.forEach(branch -> part(change, branch));
          }
        });
    if (!parts.isEmpty()) {
      Traffic traffic = new Traffic(losses.scope().counts(), until);
      parts.forEach(
          (change, own) -> {
            Known<List<LossList.Drop>> counted = count(own, traffic);
            lacks.addAll(counted.lacks());
            if (counted.lacks().isEmpty() || !mayBeHarmless(own, traffic)) {
              drops.put(change, counted.value());
            }
          });
      losses.doubtsOfLast().stream()
          .filter(lack -> lack.missing().reason() != Reason.UNRECORDED)
          .forEach(lacks::add);
    }
    return new Known<>(drops, lacks);
  }

  /** Whether a change only shuts headers that nobody is shown to use. */
  private static boolean mayBeHarmless(SortedMap<Outcome, Part> own, Traffic traffic) {
    List<Claim> claims = own.values().stream().flatMap(part -> part.claims().stream()).toList();
    HeaderSet headers =
        claims.stream().map(Claim::headers).reduce(HeaderSet.NONE, HeaderSet::union);
    return own.keySet().equals(Set.of(Outcome.ACL_DENY))
        && traffic.use(headers, 0, Leak.OPEN).value() != Use.IN_USE;
  }

  private Known<List<LossList.Drop>> count(SortedMap<Outcome, Part> own, Traffic traffic) {
    List<LossList.Drop> drops = new ArrayList<>();
    // Probes do not say how they were lost, so each symptom has only what it adds to those before.
    List<Claim> claims = new ArrayList<>();
    DropBounds before = DropBounds.NONE;
    Known<DropBounds> all = Known.fully(before);
    for (Map.Entry<Outcome, Part> part : own.entrySet()) {
      claims.addAll(part.getValue().claims());
      all = traffic.drops(claims);
      long most = Math.max(0, all.value().most() - before.most());
      long least = Math.clamp(all.value().least() - before.least(), 0, most);
      drops.add(new LossList.Drop(part.getKey(), List.copyOf(part.getValue().at()), least, most));
      before = all.value();
    }
    boolean exact = all.lacks().isEmpty();
    return new Known<>(
        drops.stream()
            .map(
                drop -> {
                  long most = requireNonNull(drop.packetsAtMost());
                  return exact || most == drop.packets()
                      ? new LossList.Drop(drop.symptom(), drop.at(), most)
                      : drop;
                })
            .toList(),
        all.lacks());
  }

  /** A change may be the cause for only some headers, so those that fared differently go apart. */
  private List<Spell> parts(Spell spell) {
    record Course(long from, long to, Set<Site> first, Set<Site> last) {}
    Map<HeaderClass, List<Outage>> byClass =
        spell.outages().stream()
            .collect(
                Collectors.groupingBy(
                    Outage::headerClass, LinkedHashMap::new, Collectors.toList()));
    Map<List<Course>, List<Outage>> alike = new LinkedHashMap<>();
    byClass.forEach(
        (some, outages) -> {
          List<Course> course =
              outages.stream()
                  .map(
                      each ->
                          new Course(
                              each.from(),
                              each.to(),
                              some.at(each.from()).sites(),
                              some.at(Math.min(until, each.to() - 1)).sites()))
                  .toList();
          alike.computeIfAbsent(course, _ -> new ArrayList<>()).addAll(outages);
        });
    return alike.size() == 1
        ? List.of(spell)
        : alike.values().stream()
            .map(losses.outages()::spell)
            .filter(part -> !part.leaks().isEmpty())
            .toList();
  }

  private void attribute(Spell spell) {
    Map<NamedChange, ChangeLoss> found = new HashMap<>();
    NavigableSet<Long> moments = moments(spell);
    List<Incidents.Explained> searched = new ArrayList<>();
    for (long moment : moments.descendingSet()) {
      long from = Objects.requireNonNullElse(moments.lower(moment), spell.began() - 1) + 1;
      List<Branch> lost = spell.failingAt(moment);
      boolean passing = moment < moments.last() && isOnTheWay(spell, from, moment);
      List<NamedChange> sought =
          wanted.stream()
              .filter(
                  change -> {
                    ChangeLoss own = found.get(change);
                    return own != null
                        ? !passing && own.made <= moment && !own.hasJudged(lost)
                        : !passing || hasShown(change, spell, lost);
                  })
              .toList();
      Set<NamedChange> known = Set.copyOf(found.keySet());
      if (!sought.isEmpty()) {
        searched.add(search(spell, moment, sought, found));
      }
      found.forEach(
          (change, own) -> {
            claim(change, own, spell, Math.max(from, own.made), moment + 1);
            if (!known.contains(change)) {
              claimRemnants(change, own, spell, moment, moments.higher(moment));
            }
          });
    }
    found.forEach((change, own) -> hidden.putIfAbsent(change, own.alone()));
    List<NamedChange> rest = wanted.stream().filter(change -> !found.containsKey(change)).toList();
    if (!rest.isEmpty()) {
      claimTriggered(spell, searched, rest);
    }
  }

  /** A trigger that is no cause, such as a link that came up, has the leaks that it opened. */
  private void claimTriggered(
      Spell spell, List<Incidents.Explained> searched, List<NamedChange> changes) {
    Triggers triggers = new Triggers(losses.scope().history(), ancestry);
    for (long began :
        spell.outages().stream()
            .filter(Outage::isDated)
            .filter(each -> !each.neverWorked())
            .map(Outage::from)
            .distinct()
            .toList()) {
      Incidents.Explained first =
          searched.reversed().stream()
              .filter(each -> each.incident().moment() >= began)
              .findFirst()
              .orElse(searched.getFirst());
      Known<Optional<Trigger>> trigger =
          triggers.of(first.incident().since(began), first.findings().causes(), null);
      lacks.addAll(trigger.lacks());
      for (NamedChange change : trigger.lacks().isEmpty() ? changes : List.<NamedChange>of()) {
        if (trigger.value().map(Trigger::change).filter(change::is).isPresent()) {
          claimOpened(change, spell, began);
        }
      }
    }
  }

  private void claimOpened(NamedChange change, Spell spell, long began) {
    long shown = Math.max(began, spell.began());
    List<Leak> opened =
        spell.leaks().stream()
            .filter(
                leak ->
                    leak.from() == shown
                        || Origins.of(ancestry, leak.begunBy()).value().stream()
                            .anyMatch(change::is))
            .toList();
    hidden.putIfAbsent(change, spell.failingAt(shown));
    if (opened.isEmpty()) {
      // It sent more packets to a site that had some already, and no count tells those apart.
      spell.at(shown).stream()
          .map(leak -> Lack.of(leak.branch().last().device(), Reason.UNRECORDED))
          .forEach(lacks::add);
    } else {
      claim(change, new ChangeLoss(began), spell.withLeaks(opened), shown, until + 1);
    }
  }

  /** One change's late effect may end a leak that no other moment shows. */
  private NavigableSet<Long> moments(Spell spell) {
    NavigableSet<Long> moments = new TreeSet<>(spell.moments(ancestry, until));
    for (Leak leak : spell.leaks()) {
      if (leak.to() <= moments.last()
          && moments.subSet(leak.from(), leak.to()).isEmpty()
          && Origins.of(ancestry, leak.begunBy()).value().stream()
              .anyMatch(origin -> origin.time() > spell.began())) {
        moments.add(leak.to() - 1);
      }
    }
    return moments;
  }

  /**
   * Whether a stage is only a step on the way to the next: it is brief, and the change that ends it
   * was made before it began. A search there is slow, and mostly ends with entries in flight.
   */
  private boolean isOnTheWay(Spell spell, long from, long moment) {
    List<StateRecord> next =
        phases(spell, moment + 1, moment + Durations.TRANSIENT)
            .filter(phase -> phase.from() > moment)
            .limit(1)
            .flatMap(phase -> phase.changes().stream())
            .toList();
    return moment - from < Durations.TRANSIENT
        && !next.isEmpty()
        && Origins.of(ancestry, next).value().stream().allMatch(origin -> origin.time() <= from);
  }

  /** Whether a change set off any of the spell's changes of tables, or an entry on its way. */
  private boolean hasShown(NamedChange change, Spell spell, List<Branch> lost) {
    Stream<StateRecord> entries =
        Ancestry.found(
            ancestry.records(lost.stream().flatMap(each -> each.records().stream()).toList()))
            .stream();
    Stream<StateRecord> changes = phases(spell, 0, until).flatMap(each -> each.changes().stream());
    Known<List<StateRecord>> origins =
        Origins.of(ancestry, Stream.concat(entries, changes).distinct().toList());
    return !origins.lacks().isEmpty() || origins.value().stream().anyMatch(change::is);
  }

  private static Stream<PathHistory.Phase> phases(Spell spell, long from, long to) {
    return spell.leaks().stream()
        .map(Leak::path)
        .distinct()
        .flatMap(path -> path.during(from, to).stream());
  }

  private Incidents.Explained search(
      Spell spell, long moment, List<NamedChange> sought, Map<NamedChange, ChangeLoss> found) {
    onSearch.run();
    Known<Incidents.Explained> explained =
        losses.incidents().explain(spell, moment, losses.beginning(spell), null);
    Findings findings = explained.value().findings();
    Predicate<NamedChange> isNamed = change -> findings.causes().stream().anyMatch(change::is);
    // An undo that only swaps the loss for a transient shows at the later moments if it helps.
    Set<Lack> moot =
        moment < spell.moment(until) && sought.stream().noneMatch(isNamed)
            ? explained.value().ofTransients()
            : Set.of();
    explained.lacks().stream().filter(lack -> !moot.contains(lack)).forEach(lacks::add);
    List<Branch> lost = spell.failingAt(moment);
    for (NamedChange change : sought) {
      // A list cannot say of one pair that its cause is only likely.
      if (isNamed.test(change) && explained.lacks().isEmpty()) {
        ChangeLoss own =
            found.computeIfAbsent(change, _ -> new ChangeLoss(made(change, findings, moment)));
        if (!own.judge(lost, findings, change::is)) {
          lacks.add(Lack.of(lost.getFirst().last().device(), Reason.TOO_LARGE));
        }
      } else if (found.containsKey(change)) {
        requireNonNull(found.get(change)).disown(lost);
      } else if (findings.moment() < moment || !findings.takenBack().isEmpty()) {
        // Until a cause is taken back, a bug in a trusted deploy loses no packet of its own.
        change
            .among(findings.untried())
            .ifPresent(app -> lacks.add(Lack.of(app, Reason.UNRECORDED)));
      }
    }
    return explained.value();
  }

  private static long made(NamedChange change, Findings findings, long moment) {
    return findings.causes().stream()
        .filter(change::is)
        .map(RootCause::time)
        .mapToLong(Times::of)
        .reduce(moment, Math::min);
  }

  private void claim(NamedChange change, ChangeLoss own, Spell spell, long from, long to) {
    NavigableSet<Long> edges = new TreeSet<>(List.of(from, to));
    phases(spell, from, to).forEach(phase -> edges.add(phase.from()));
    for (long time : from < to ? edges.subSet(from, to) : Set.<Long>of()) {
      long end = requireNonNull(edges.higher(time));
      spell.failingAt(time).forEach(branch -> claim(change, own, branch, time, end));
    }
  }

  /** A repair reaches the switches one by one, while other causes may keep the spell up. */
  private void claimRemnants(
      NamedChange change, ChangeLoss own, Spell spell, long moment, @Nullable Long next) {
    for (Leak leak : spell.at(moment)) {
      if (next != null && leak.to() > moment + 1 && leak.to() <= next) {
        spell.failingAt(moment).stream()
            .filter(branch -> branch.site().equals(leak.site()))
            .forEach(branch -> claim(change, own, branch, moment + 1, leak.to()));
      }
    }
  }

  private void claim(NamedChange change, ChangeLoss own, Branch branch, long from, long to) {
    HeaderSet headers = own.own(branch);
    if (!headers.isEmpty()) {
      part(change, branch).claims().add(new Claim(branch.site(), headers, from, to));
    }
  }

  private Part part(NamedChange change, Branch branch) {
    Part part =
        parts
            .computeIfAbsent(change, _ -> new TreeMap<>())
            .computeIfAbsent(branch.outcome(), _ -> new Part(new TreeSet<>(), new ArrayList<>()));
    part.at().addAll(branch.at());
    return part;
  }
}
