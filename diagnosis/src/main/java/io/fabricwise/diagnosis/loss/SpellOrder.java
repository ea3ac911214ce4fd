package io.fabricwise.diagnosis.loss;

import com.google.common.base.Suppliers;
import com.google.common.collect.Sets;
import io.fabricwise.diagnosis.loss.counts.PairCounts;
import io.fabricwise.diagnosis.loss.counts.SharedDrops;
import io.fabricwise.diagnosis.loss.counts.UnusedPorts;
import io.fabricwise.diagnosis.loss.tables.Growth;
import io.fabricwise.diagnosis.loss.tables.Leak;
import io.fabricwise.diagnosis.loss.tables.Part;
import io.fabricwise.diagnosis.loss.tables.Spell;
import io.fabricwise.diagnosis.loss.tables.StandingLoss;
import io.fabricwise.diagnosis.read.Ancestry;
import io.fabricwise.diagnosis.read.Lack;
import io.fabricwise.diagnosis.trace.Branch;
import io.fabricwise.diagnosis.trace.Site;
import io.fabricwise.model.history.Reason;
import io.fabricwise.model.packet.Outcome;
import io.fabricwise.rules.forwarding.HeaderSet;
import io.fabricwise.rules.forwarding.Ports;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Makes spells of a window's leaks, and puts last the one that an answer is about. */
final class SpellOrder {
  private final Scope scope;
  private final Ancestry ancestry;
  private final LookBack lookBack;
  private final PairCounts counts;
  private final long since;
  private final long until;
  private final List<Leak> lasting;
  private final Set<Site> idle;
  private final List<Spell> unused;
  private final List<Lack> doubts = new ArrayList<>();
  private final List<Spell> spells;
  private final Supplier<List<Lack>> doubtsOfLast = Suppliers.memoize(this::findDoubts);

  /**
   * @param lasting the leaks that are faults
   * @param shut those on ports that the pair does not use
   */
  SpellOrder(Scope scope, Ancestry ancestry, Scope.Span span, List<Leak> lasting, List<Leak> shut) {
    this.scope = scope;
    this.ancestry = ancestry;
    this.lasting = lasting;
    lookBack = new LookBack(scope);
    counts = scope.counts();
    since = span.since();
    until = span.until();
    idle = shut.stream().map(Leak::site).collect(Collectors.toCollection(HashSet::new));
    unused = new ArrayList<>(Spell.of(shut));
    StandingLoss.Leaks all = new StandingLoss.Leaks(scope.paths(), lasting, until, until);
    // A loss is over once all that is left of it is unused, and has not begun while all of it is.
    spells =
        apartFromUnused(all, until)
            .or(() -> find(all, _ -> true).map(found -> beside(found, all)))
            .or(
                () ->
                    Spell.of(lasting).reversed().stream()
                        .findFirst()
                        .flatMap(last -> apartFromUnused(all, last.began())))
            .orElseGet(this::withLiftedDeny);
  }

  /** The spells of the other headers, if all that is lost at a moment is on unused ports. */
  private Optional<List<Spell>> apartFromUnused(StandingLoss.Leaks leaks, long time) {
    Spell all = new Spell(lasting, Part.ALL);
    List<Branch> lost = all.failingAt(time);
    if (lost.isEmpty()
        || !all.isOfSomePorts(time)
        || lost.stream().anyMatch(branch -> branch.outcome() != Outcome.ACL_DENY)) {
      return Optional.empty();
    }
    return StandingLoss.of(lost, leaks)
        .filter(this::isUnused)
        .map(shut -> withoutUnused(shut, leaks));
  }

  List<Spell> inOrder() {
    return spells;
  }

  /** The shut ports that the pair does not use. */
  List<Spell> unused() {
    return unused;
  }

  /** What leaves open which spell is the last. */
  List<Lack> doubts() {
    return doubtsOfLast.get();
  }

  private Optional<StandingLoss> find(StandingLoss.Leaks leaks, Predicate<StandingLoss> wanted) {
    return StandingLoss.find(leaks, ancestry, idle, since, wanted);
  }

  /** Lifting a default deny ends its own loss together with that of a permit which had gone. */
  private List<Spell> withLiftedDeny() {
    List<Spell> whole = Spell.of(lasting);
    if (whole.isEmpty()
        || whole.getFirst().isOpen()
        || whole.getFirst().last().site().outcome() != Outcome.ACL_DENY) {
      return whole;
    }
    long moment = whole.getFirst().ending(ancestry, until).value().lastWhole();
    StandingLoss.Leaks first =
        new StandingLoss.Leaks(scope.paths(), whole.getFirst().leaks(), moment, until);
    List<Spell> divided =
        find(
                first,
                found -> {
                  Set<Site> sites = found.others().getLast().sitesAt(moment);
                  return !sites.isEmpty() && found.sites().containsAll(sites);
                })
            .map(found -> beside(found, first))
            .orElse(whole.subList(0, 1));
    if (whole.size() > 1 && !doubts.isEmpty()) {
      // They are not about the last spell.
      doubts.clear();
      return whole;
    }
    return Stream.concat(divided.stream(), whole.stream().skip(1)).toList();
  }

  private List<Spell> beside(StandingLoss standing, StandingLoss.Leaks leaks) {
    idle.addAll(lookBack.unusedBehindAFault(standing.sites(), lasting, since));
    if (idle.containsAll(standing.sites())) {
      return standing.others();
    } else if (doubts.addAll(standing.lacks())) {
      return Spell.of(leaks.lasting());
    }
    return inOrder(
        untilTheDropsRose(withFirstOpened(standing, leaks).orElse(standing), leaks), leaks);
  }

  /**
   * The same with the ports that were shut along with it and have been opened since, if the last
   * other spell runs on from their loss into that of other ports, and would be dated from theirs.
   */
  private Optional<StandingLoss> withFirstOpened(StandingLoss standing, StandingLoss.Leaks leaks) {
    Spell last = standing.others().getLast();
    long moment = last.moment(until);
    if (!SharedDrops.areShared(last, standing.sites(), moment)) {
      return Optional.empty();
    }
    Long began = lookBack.onset(last, _ -> idle).time();
    if (began == null || !began.equals(lookBack.onset(standing.spell(), _ -> idle).time())) {
      return Optional.empty();
    }
    List<Branch> first = failingAt(last, began);
    return Branch.sent(first).overlaps(Branch.sent(last.failingAt(moment)))
        ? Optional.empty()
        : standing.widened(leaks, first);
  }

  private List<Spell> inOrder(StandingLoss standing, StandingLoss.Leaks leaks) {
    Spell newer = standing.others().getLast();
    if (mayDropNothing(standing)) {
      if (isOneWith(standing, newer)) {
        return Spell.of(leaks.lasting());
      }
      doubts.add(Lack.of(newer.last().site().device(), Reason.UNRECORDED));
    } else if (isUnused(standing)) {
      return withoutUnused(standing, leaks);
    }
    List<Spell> all = new ArrayList<>(standing.others());
    if (newer.ended() > leaks.moment() || dropsOnlyForTheLast(standing)) {
      all.addFirst(standing.spell());
      return all;
    }
    // Ports that a new permit let through for the first time are no outage, and must hide none.
    Optional<StandingLoss> opened =
        withOpened(standing, leaks)
            .filter(wider -> lookBack.onset(newer, _ -> idle).fromTheStart());
    if (opened.isPresent()) {
      return beside(opened.get(), leaks);
    }
    // What broke and is still broken matters more than an outage that is over. What never worked
    // does not.
    boolean background =
        lookBack.onset(standing.spell(), _ -> idle).fromTheStart()
            && lookBack.onset(newer, _ -> idle).followsDelivery();
    all.add(background ? 0 : all.size(), standing.spell());
    // What broke before the window may be hidden among what never worked.
    boolean apart = background && !standing.sites().contains(newer.last().site());
    return find(leaks, older -> older.others().getLast().isOpen())
        .filter(older -> !apart || (older.lacks().isEmpty() && !mayDropNothing(older)))
        .map(older -> beside(older, leaks))
        .orElse(all);
  }

  /** Its entries may have dropped packets, but only for the other spells. */
  private boolean isUnused(StandingLoss standing) {
    Spell own = standing.atItsSites();
    return !scope.namesPort()
        && UnusedPorts.among(own.leaks(), own.part(), counts, since, PairCounts.closedBy(until))
            .containsAll(Sets.difference(standing.sites(), idle));
  }

  /** A loss ends with the permit that was missed, and not with a later one that nobody uses. */
  private List<Spell> withoutUnused(StandingLoss standing, StandingLoss.Leaks leaks) {
    Optional<StandingLoss> wider =
        withOpened(standing, leaks)
            .filter(this::isUnused)
            .or(() -> withFirstOpened(standing, leaks).filter(this::isUnused));
    if (wider.isPresent()) {
      return withoutUnused(wider.get(), leaks);
    }
    unused.add(standing.atItsSites());
    return standing.others();
  }

  /** The same with the headers whose permit ended the last other spell, if one did. */
  private Optional<StandingLoss> withOpened(StandingLoss standing, StandingLoss.Leaks leaks) {
    Spell last = standing.others().getLast();
    long moment = last.moment(until);
    return last.ended() <= leaks.moment() && standing.sites().containsAll(last.sitesAt(moment))
        ? standing.widened(leaks, moment)
        : Optional.empty();
  }

  /** Ports that were shut with no rise of the drops do not date a loss that brought one. */
  private StandingLoss untilTheDropsRose(StandingLoss standing, StandingLoss.Leaks leaks) {
    StandingLoss wider = standing;
    while (wider != null && !counts.areProbes()) {
      Spell last = wider.others().getLast();
      if (last.ended() != standing.others().getLast().ended()
          || !SharedDrops.areShared(last, standing.sites(), last.began())) {
        break;
      }
      StandingLoss next = wider.widened(leaks, last.began()).orElse(null);
      if ((next != null || !wider.equals(standing))
          && SharedDrops.roseAt(standing.sites(), counts, onset(last))) {
        return wider;
      }
      wider = next;
    }
    return standing;
  }

  /** Whether its entries were seen to drop packets during the last other spell, and never alone. */
  private boolean dropsOnlyForTheLast(StandingLoss standing) {
    Spell old = standing.spell();
    Spell over = standing.others().getLast();
    return standing.sites().contains(over.last().site())
        && !counts.areProbes()
        && counts.lostTo(over.leaks(), until) > 0
        && SharedDrops.ownCounts(old.leaks(), standing.others(), counts).lostTo(old.leaks(), until)
            == 0;
  }

  private List<Lack> findDoubts() {
    return doubts.isEmpty() && !spells.isEmpty() && mayBeNewTraffic(spells.getLast())
        ? List.of(Lack.of(spells.getLast().last().site().device(), Reason.UNRECORDED))
        : doubts;
  }

  /**
   * Drops that begin long after a deny did may be those of a new service, on another port that was
   * shut all along. Only a recorded packet tells.
   */
  private boolean mayBeNewTraffic(Spell spell) {
    long moment = spell.moment(until);
    List<Branch> own = spell.failingAt(moment);
    if (scope.namesPort()
        || counts.areProbes()
        || own.stream().anyMatch(branch -> branch.outcome() != Outcome.ACL_DENY)
        || counts.lostTo(spell.at(moment), until) == 0) {
      return false;
    }
    HeaderSet headers = Branch.sent(own);
    Set<Site> sites = spell.sitesAt(moment);
    Set<Site> cleared =
        unused.stream().flatMap(each -> each.sitesAt(moment).stream()).collect(Collectors.toSet());
    boolean somePorts = spell.isOfSomePorts(moment);
    boolean rivalled =
        scope
            .paths()
            .during(moment, moment)
            .flatMap(phase -> phase.failing().stream())
            .filter(branch -> somePorts || cleared.contains(branch.site()))
            .filter(branch -> !headers.contains(branch.sent()))
            .anyMatch(
                branch ->
                    sites.stream().anyMatch(site -> SharedDrops.sharesCounts(site, branch.site())));
    Long began = rivalled ? lookBack.onset(spell, _ -> idle).time() : null;
    if (began == null) {
      return false;
    }
    // A later deny may have taken its packets from the switch where they were first denied.
    List<Branch> first =
        failingAt(spell, began).stream()
            .filter(
                branch -> branch.outcome() == Outcome.ACL_DENY && branch.sent().overlaps(headers))
            .toList();
    return !SharedDrops.roseAt(Sets.union(sites, sitesOf(first)), counts, began)
        && Growth.of(ancestry, spell, moment, began).stream()
            .noneMatch(growth -> SharedDrops.roseAt(sites, counts, growth.began()))
        && SharedDrops.lacksItsPackets(scope.history(), spell, counts, until);
  }

  /** A spell's branches at a moment that may be before the window. */
  private List<Branch> failingAt(Spell spell, long time) {
    return scope.paths().paths().stream()
        .filter(path -> path.flow().from() <= time && time < path.flow().to())
        .flatMap(path -> path.backAt(time).stream())
        .flatMap(phase -> spell.part().of(phase.failing()).stream())
        .filter(branch -> !idle.contains(branch.site()))
        .toList();
  }

  private static Set<Site> sitesOf(List<Branch> failing) {
    return failing.stream().map(Branch::site).collect(Collectors.toSet());
  }

  /**
   * One spell names each entry's line, but none of the permits that went from above one. And it is
   * dated from the older loss, which for all ports takes drops to show.
   */
  private boolean isOneWith(StandingLoss standing, Spell newer) {
    List<Branch> older = standing.spell().failingAt(newer.moment(until));
    return !standing.sites().contains(newer.last().site())
        && older.stream().noneMatch(SpellOrder::isBelowPermits)
        && (older.stream().allMatch(branch -> branch.headers().ports() instanceof Ports.One)
            || SharedDrops.cameBefore(standing.sites(), counts, onset(newer)));
  }

  private long onset(Spell spell) {
    return Objects.requireNonNullElse(lookBack.onset(spell, _ -> idle).time(), spell.began());
  }

  private static boolean isBelowPermits(Branch branch) {
    return branch.headers().ports() instanceof Ports.AllBut(List<Integer> spared)
        && !spared.isEmpty();
  }

  private boolean mayDropNothing(StandingLoss standing) {
    Spell spell = standing.others().getLast();
    // An entry that the newer one has replaced drops nothing any more.
    Set<Site> older =
        Sets.intersection(standing.sites(), standing.spell().sitesAt(spell.moment(until)));
    return SharedDrops.mayBeOlder(
        spell,
        older,
        counts,
        () -> onset(spell),
        Math.min(spell.ended(), PairCounts.closedBy(until)));
  }
}
