package io.fabricwise.diagnosis.loss.tables;

import com.google.common.collect.Sets;
import io.fabricwise.diagnosis.read.Ancestry;
import io.fabricwise.diagnosis.read.Lack;
import io.fabricwise.diagnosis.trace.Branch;
import io.fabricwise.diagnosis.trace.Site;
import io.fabricwise.model.StateRecord;
import io.fabricwise.rules.forwarding.HeaderSet;
import io.fabricwise.rules.forwarding.HeaderSpace;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Headers that are lost on every path all through a window, and already were before some other loss
 * in it was set off: a quarantined host, or all that a default deny takes. They are a spell of
 * their own, since that spell has no end and would swallow every later one.
 *
 * @param sites where they were lost before the others
 * @param others the spells of the other headers, in order
 * @param lacks what has expired of the time in which they are taken to have been lost
 */
public record StandingLoss(Spell spell, Set<Site> sites, List<Spell> others, List<Lack> lacks) {
  /** What all the pair's flow classes did over {@code [from, ...]}. */
  private record Moment(long from, List<PathHistory.Phase> phases, HeaderSet listed) {
    List<Branch> failing(Set<Site> harmless) {
      return phases.stream()
          .flatMap(phase -> phase.failing().stream())
          .filter(branch -> !harmless.contains(branch.site()))
          .toList();
    }

    /** Those of some headers that are not known to have got anywhere. */
    HeaderSet stillLost(HeaderSet headers) {
      HeaderSet lost = headers.intersection(listed);
      for (PathHistory.Phase phase : phases) {
        lost = phase.dark() ? lost : lost.minus(phase.passing());
      }
      return lost;
    }

    /** Whether all its loss is where the standing headers are lost, as under an allow-list. */
    boolean losesOnlyBeside(HeaderSet standing, Set<Site> harmless) {
      List<Branch> failing = failing(harmless);
      return sitesOf(new Part.Only(standing).of(failing)).equals(sitesOf(failing));
    }

    List<StateRecord> changes() {
      return phases.stream()
          .filter(phase -> phase.from() == from)
          .flatMap(phase -> phase.changes().stream())
          .toList();
    }
  }

  /**
   * The leaks to divide.
   *
   * @param lasting the window's leaks that are faults
   * @param moment the last at which the standing loss is whole: the window's end, unless it was
   *     lifted
   */
  public record Leaks(PairPaths paths, List<Leak> lasting, long moment, long until) {}

  /**
   * Walks back from their moment, to a time when nothing else was lost.
   *
   * @param unused sites that lose no packets
   * @param wanted whether a split will do, or the walk is to go on
   */
  public static Optional<StandingLoss> find(
      Leaks leaks,
      Ancestry ancestry,
      Set<Site> unused,
      long since,
      Predicate<StandingLoss> wanted) {
    PairPaths paths = leaks.paths();
    long end = leaks.moment();
    Moment now =
        leaks.lasting().stream().anyMatch(leak -> leak.covers(end)) ? at(paths, end) : null;
    if (now == null) {
      return Optional.empty();
    }
    HeaderSet atTheEnd = Branch.sent(now.failing(unused));
    List<Branch> failingAtTheEnd = now.failing(unused);
    HeaderSet standing = atTheEnd;
    // The latest time when only those were lost, and the change that then lost more.
    Moment alone = null;
    long setOff = since + 1;
    Moment later = null;
    HeaderSet tried = HeaderSet.NONE;
    List<Long> walked = new ArrayList<>();
    // For when they never were alone, since others were let through only as the loss began.
    Optional<StandingLoss> withOpened = Optional.empty();
    // For when some of those were shut again, too.
    Optional<StandingLoss> withReopened = Optional.empty();
    for (; now != null; later = now, now = at(paths, now.from() - 1)) {
      HeaderSet lost = now.stillLost(standing);
      if (lost.isEmpty()) {
        break;
      }
      walked.add(later == null ? end : later.from() - 1);
      alone = lost.contains(standing) ? alone : null;
      standing = lost;
      List<Branch> failing = now.failing(unused);
      boolean lit = now.phases().stream().noneMatch(PathHistory.Phase::dark);
      if (lit && standing.contains(Branch.sent(failing))) {
        alone = now;
        if (later != null && !standing.contains(Branch.sent(later.failing(unused)))) {
          setOff = Math.min(setOff, madeAt(ancestry, later));
        }
      } else if (lit
          && withOpened.isEmpty()
          && now.from() < setOff
          && now.losesOnlyBeside(standing, unused)) {
        HeaderSet then = Branch.sent(failing);
        Supplier<Optional<StandingLoss>> found =
            () ->
                split(leaks, then, sitesOf(failing))
                    .filter(wanted)
                    .map(each -> each.restingOn(paths, walked));
        // If a port was shut again, all else must be as it was too, as after a typo is mended.
        if (!then.minus(standing).overlaps(atTheEnd) || then.contains(atTheEnd)) {
          withOpened = found.get();
        } else if (hidesNoOutage(failing, failingAtTheEnd, then.minus(standing))) {
          withReopened = withReopened.or(found);
        }
      }
      if (alone != null && now.from() < setOff && !standing.equals(tried)) {
        tried = standing;
        Optional<StandingLoss> found =
            split(leaks, standing, sitesOf(alone.failing(unused))).filter(wanted);
        if (found.isPresent()) {
          return found.map(each -> each.restingOn(paths, walked));
        }
      }
    }
    // They have never been delivered, so no change came before their loss.
    boolean fromTheStart =
        now == null
            && paths.paths().stream().allMatch(path -> path.backAt(path.flow().from()).isPresent());
    return alone != null && fromTheStart
        ? split(leaks, standing, sitesOf(alone.failing(unused)))
            .filter(wanted)
            .map(each -> each.restingOn(paths, walked))
        : withOpened.isPresent() ? withOpened : withReopened;
  }

  /**
   * Whether no new site loses packets, or else the reopened headers are lost only at new sites,
   * each of which has a loss of its own beside the old.
   */
  private static boolean hidesNoOutage(List<Branch> then, List<Branch> now, HeaderSet reopened) {
    Set<Site> old = sitesOf(then);
    List<Branch> rest = new Part.AllBut(Branch.sent(then), Set.of()).of(now);
    return old.containsAll(sitesOf(now))
        || (Sets.union(old, sitesOf(rest)).containsAll(sitesOf(now))
            && Collections.disjoint(old, sitesOf(new Part.Only(reopened).of(now))));
  }

  /** What some branches lose, however long they have. */
  public static Optional<StandingLoss> of(List<Branch> failing, Leaks leaks) {
    return split(leaks, Branch.sent(failing), sitesOf(failing));
  }

  /** Its spell, without the other faults that took its packets on their way. */
  public Spell atItsSites() {
    return new Spell(
        spell.leaks().stream().filter(leak -> sites.contains(leak.site())).toList(), spell.part());
  }

  /** The same, with what the last of the others lost at a moment. */
  public Optional<StandingLoss> widened(Leaks leaks, long time) {
    return widened(leaks, others.getLast().failingAt(time));
  }

  /** The same, with what these branches lose. */
  public Optional<StandingLoss> widened(Leaks leaks, List<Branch> more) {
    return spell.part() instanceof Part.Only(HeaderSet standing)
            && !standing.contains(Branch.sent(more))
        ? split(
            leaks,
            standing.union(Branch.sent(more)),
            Sets.union(sites, sitesOf(more)).immutableCopy())
        : Optional.empty();
  }

  private StandingLoss restingOn(PairPaths paths, List<Long> moments) {
    List<Lack> expired =
        moments.stream().flatMap(time -> expiredAt(paths, time).stream()).distinct().toList();
    return new StandingLoss(spell, sites, others, expired);
  }

  /** Tables that have expired may seem to lose packets, or to deliver them. */
  private static List<Lack> expiredAt(PairPaths paths, long time) {
    return paths.paths().stream()
        .filter(path -> path.flow().from() <= time && time < path.flow().to())
        .flatMap(path -> path.stretchAt(time).stream())
        .flatMap(stretch -> Lack.expired(stretch.lacks(time, time)).stream())
        .toList();
  }

  private static Set<Site> sitesOf(List<Branch> failing) {
    return failing.stream().map(Branch::site).collect(Collectors.toSet());
  }

  /** Null if no flow class existed then, or one cannot be traced that far back. */
  private static @Nullable Moment at(PairPaths paths, long time) {
    List<PathHistory.Phase> phases = new ArrayList<>();
    List<HeaderSpace> listed = new ArrayList<>();
    long from = Long.MIN_VALUE;
    for (PathHistory path : paths.paths()) {
      if (time >= path.flow().to()) {
        from = Math.max(from, path.flow().to());
      } else if (time >= path.flow().from()) {
        PathHistory.Phase phase = path.backAt(time).orElse(null);
        if (phase == null) {
          return null;
        }
        phases.add(phase);
        listed.add(path.flow().headers());
        from = Math.max(from, phase.from());
      }
    }
    return phases.isEmpty() ? null : new Moment(from, phases, new HeaderSet(listed));
  }

  /** One change reaches its entries one by one, and all that it loses is one spell. */
  private static long madeAt(Ancestry ancestry, Moment moment) {
    return Math.min(
        moment.from(), Origins.madeAt(ancestry, moment.changes()).orElse(moment.from()));
  }

  private static Optional<StandingLoss> split(Leaks leaks, HeaderSet standing, Set<Site> sites) {
    Part old = new Part.Only(standing);
    Part rest = new Part.AllBut(standing, sites);
    List<Spell> others = Spell.of(leaks(leaks, rest), rest);
    return Spell.of(leaks(leaks, old), old).stream()
        .filter(own -> !others.isEmpty() && !own.at(leaks.moment()).isEmpty())
        .findFirst()
        .map(own -> new StandingLoss(own, sites, others, List.of()));
  }

  /** The stretches of the lasting leaks in which they lose some of a part. */
  private static List<Leak> leaks(Leaks leaks, Part part) {
    long until = leaks.until();
    List<Leak> found = new ArrayList<>();
    for (PathHistory path : leaks.paths().paths()) {
      for (Leak leak : Leak.of(path, phase -> part.of(phase.failing()))) {
        leaks.lasting().stream()
            .filter(whole -> whole.path().equals(path) && whole.site().equals(leak.site()))
            .filter(whole -> leak.overlaps(whole.from(), Math.min(whole.to() - 1, until)))
            .forEach(whole -> found.add(leak.within(whole.from(), until)));
      }
    }
    found.sort(Comparator.comparingLong(Leak::from));
    return found;
  }
}
