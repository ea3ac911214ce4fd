package io.fabricwise.diagnosis.loss.tables;

import io.fabricwise.diagnosis.read.Ancestry;
import io.fabricwise.diagnosis.read.Lack;
import io.fabricwise.diagnosis.trace.Branch;
import io.fabricwise.diagnosis.trace.Site;
import io.fabricwise.model.StateRecord;
import io.fabricwise.rules.forwarding.HeaderSet;
import io.fabricwise.rules.forwarding.HeaderSpace;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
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

    /**
     * Whether it loses the standing headers, and beside them only ones that have been let through
     * since, as when an allow-list grows. If one was shut again, all else must be as it was too.
     */
    boolean losesOnlyWhatWasOpenedToo(HeaderSet standing, HeaderSet atTheEnd, Set<Site> harmless) {
      List<Branch> failing = failing(harmless);
      HeaderSet lost = Branch.sent(failing);
      return sitesOf(new Part.Only(standing).of(failing)).equals(sitesOf(failing))
          && (!lost.minus(standing).overlaps(atTheEnd) || lost.contains(atTheEnd));
    }

    List<StateRecord> changes() {
      return phases.stream()
          .filter(phase -> phase.from() == from)
          .flatMap(phase -> phase.changes().stream())
          .toList();
    }
  }

  /**
   * Walks back from the window's end, to a time when nothing else was lost.
   *
   * @param lasting the window's leaks that are faults
   * @param unused sites that lose no packets
   */
  public static Optional<StandingLoss> find(
      PairPaths paths,
      Ancestry ancestry,
      List<Leak> lasting,
      Set<Site> unused,
      long since,
      long until) {
    Moment now = lasting.stream().anyMatch(Leak::isOpen) ? at(paths, until) : null;
    if (now == null) {
      return Optional.empty();
    }
    HeaderSet atTheEnd = Branch.sent(now.failing(unused));
    HeaderSet standing = atTheEnd;
    // The latest time when only those were lost, and the change that then lost more.
    Moment alone = null;
    long setOff = since + 1;
    Moment later = null;
    HeaderSet tried = HeaderSet.NONE;
    List<Long> walked = new ArrayList<>();
    // For when they never were alone, since others were let through only as the loss began.
    Optional<StandingLoss> withOpened = Optional.empty();
    for (; now != null; later = now, now = at(paths, now.from() - 1)) {
      HeaderSet lost = now.stillLost(standing);
      if (lost.isEmpty()) {
        return withOpened;
      }
      walked.add(later == null ? until : later.from() - 1);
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
          && now.losesOnlyWhatWasOpenedToo(standing, atTheEnd, unused)) {
        withOpened =
            split(paths, lasting, Branch.sent(failing), failing, until)
                .map(each -> each.restingOn(paths, walked));
      }
      if (alone != null && now.from() < setOff && !standing.equals(tried)) {
        tried = standing;
        Optional<StandingLoss> found =
            split(paths, lasting, standing, alone.failing(unused), until);
        if (found.isPresent()) {
          return found.map(each -> each.restingOn(paths, walked));
        }
      }
    }
    // They have never been delivered, so no change came before their loss.
    boolean fromTheStart =
        paths.paths().stream().allMatch(path -> path.backAt(path.flow().from()).isPresent());
    return alone != null && fromTheStart
        ? split(paths, lasting, standing, alone.failing(unused), until)
            .map(each -> each.restingOn(paths, walked))
        : withOpened;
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

  private static Optional<StandingLoss> split(
      PairPaths paths, List<Leak> lasting, HeaderSet standing, List<Branch> alone, long until) {
    Part old = new Part.Only(standing);
    Part rest = new Part.AllBut(standing, sitesOf(alone));
    List<Leak> own = leaks(paths, lasting, old, until);
    List<Spell> others = Spell.of(leaks(paths, lasting, rest, until), rest);
    return others.isEmpty() || own.stream().noneMatch(Leak::isOpen)
        ? Optional.empty()
        : Optional.of(
            new StandingLoss(Spell.of(own, old).getLast(), sitesOf(alone), others, List.of()));
  }

  /** The stretches of the lasting leaks in which they lose some of a part. */
  private static List<Leak> leaks(PairPaths paths, List<Leak> lasting, Part part, long until) {
    List<Leak> found = new ArrayList<>();
    for (PathHistory path : paths.paths()) {
      for (Leak leak : Leak.of(path, phase -> part.of(phase.failing()))) {
        lasting.stream()
            .filter(whole -> whole.path().equals(path) && whole.site().equals(leak.site()))
            .filter(whole -> leak.overlaps(whole.from(), Math.min(whole.to() - 1, until)))
            .forEach(whole -> found.add(leak.within(whole.from(), until)));
      }
    }
    found.sort(Comparator.comparingLong(Leak::from));
    return found;
  }
}
