package io.fabricwise.diagnosis.spell;

import io.fabricwise.diagnosis.spell.Convergence.Judged;
import io.fabricwise.diagnosis.spell.Convergence.Kind;
import io.fabricwise.diagnosis.trace.Branch;
import io.fabricwise.diagnosis.trace.Site;
import io.fabricwise.model.Times;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A span in which some of the pair's packets were lost all the time. It is a fault if one of its
 * leaks is lasting, and otherwise a transient.
 *
 * @param leaks in order of beginning
 */
public record Spell(List<Judged> leaks) {
  /** By this time a leak shows its fault whole, or a later leak will. */
  private static final long ESTABLISHED = 20 * Times.MILLISECOND;

  /** Joins leaks that overlap or touch. They must be in order of beginning. */
  public static List<Spell> of(List<Judged> leaks) {
    List<Spell> spells = new ArrayList<>();
    long end = Long.MIN_VALUE;
    for (Judged judged : leaks) {
      if (judged.leak().from() > end) {
        spells.add(new Spell(new ArrayList<>()));
      }
      spells.getLast().leaks.add(judged);
      end = Math.max(end, judged.leak().to());
    }
    return spells;
  }

  public boolean has(Kind kind) {
    return leaks.stream().anyMatch(judged -> judged.kind() == kind);
  }

  /** The lasting leaks of a fault; all those of a transient. */
  private Stream<Judged> defining() {
    boolean fault = has(Kind.LASTING);
    return leaks.stream().filter(judged -> !fault || judged.kind() == Kind.LASTING);
  }

  public long began() {
    return leaks.getFirst().leak().from();
  }

  /** {@link Leak#OPEN} if it lasts to the end of the window. */
  public long ended() {
    return defining().mapToLong(judged -> judged.leak().to()).max().orElseThrow();
  }

  /**
   * The moment to diagnose. A repair reaches the switches one by one, so a spell's very last moment
   * shows only a remnant of the fault. This is the last one before the repair began.
   */
  public long moment(long until) {
    if (!has(Kind.LASTING)) {
      return began();
    } else if (ended() == Leak.OPEN) {
      return until;
    }
    long ended = ended();
    return beforeRepair(
        defining()
            .filter(judged -> judged.leak().to() == ended)
            .max(Comparator.comparingLong(Judged::repairBegan))
            .orElseThrow());
  }

  /** When the change was made that ended the fault. */
  public long repairBegan() {
    return defining().mapToLong(Judged::repairBegan).max().orElseThrow();
  }

  /**
   * This fault, with nothing that came before its repair taken as part of that. Empty if an earlier
   * repair was then still on its way to the switches.
   */
  public Optional<Spell> upToItsRepair() {
    long repair = repairBegan();
    if (defining().anyMatch(each -> each.repairBegan() < repair && each.leak().to() >= repair)) {
      return Optional.empty();
    }
    return Optional.of(
        new Spell(
            leaks.stream()
                .map(each -> new Judged(each.leak(), each.kind(), each.repairBegan(), each.doubt()))
                .toList()));
  }

  private long beforeRepair(Judged repaired) {
    long before = repaired.repairBegan() - 1;
    long steadyFrom =
        defining()
            .map(Judged::leak)
            .filter(leak -> leak.covers(before))
            .mapToLong(Leak::from)
            .max()
            .orElse(before);
    return Math.max(steadyFrom, repaired.untouched());
  }

  /**
   * The moments at which a fault's causes may differ, latest first: before each leak's repair, soon
   * after each leak began, and at the end of each quiet stretch in the tables that the trace read.
   */
  public List<Long> moments(Sweep sweep) {
    TreeSet<Long> all = new TreeSet<>();
    for (Judged judged : defining().toList()) {
      long last = judged.leak().isOpen() ? sweep.until() : beforeRepair(judged);
      if (judged.leak().covers(last)) {
        all.add(last);
        all.add(Math.min(last, judged.leak().from() + ESTABLISHED));
      }
    }
    long end = moment(sweep.until());
    all.add(end);
    long quietSince = began();
    for (Timeline.Change change : sweep.timelines().changes(began(), end).toList()) {
      long before = change.time() - ESTABLISHED / 2;
      if (quietSince + ESTABLISHED < change.time() && !sitesAt(before).isEmpty()) {
        all.add(before);
      }
      quietSince = change.time();
    }
    // The leaks of one fault begin and end one switch after another.
    List<Long> moments = new ArrayList<>();
    for (long time : all.reversed()) {
      if (moments.isEmpty()
          || !sitesAt(time).equals(sitesAt(moments.getLast()))
          || moments.getLast() - time > ESTABLISHED) {
        moments.add(time);
      }
    }
    // A second fault may follow at once, and hide the change that began the loss.
    long first = defining().findFirst().orElseThrow().leak().from();
    if (sweep.timelines().changes(first + 1, moments.getLast()).findAny().isPresent()) {
      moments.add(first);
    } else if (moments.size() > 1) {
      moments.set(moments.size() - 1, first);
    }
    return moments;
  }

  /** The sites that make up the spell at a moment. */
  public Set<Site> sitesAt(long time) {
    return defining()
        .map(Judged::leak)
        .filter(leak -> leak.covers(time))
        .map(Leak::site)
        .collect(Collectors.toSet());
  }

  /** Since when the spell has had the same sites as at this moment. */
  public long steadySince(long time) {
    return leaks.stream()
        .flatMap(judged -> Stream.of(judged.leak().from(), judged.leak().to()))
        .filter(edge -> edge <= time)
        .max(Long::compare)
        .orElseThrow();
  }

  /** The branches that make up the spell at its {@link #moment}. */
  public List<Branch> branches(Sweep sweep) {
    long moment = moment(sweep.until());
    Set<Site> sites = sitesAt(moment);
    return sweep.during(moment, moment).getFirst().failing().stream()
        .filter(branch -> sites.contains(branch.site()))
        .toList();
  }
}
