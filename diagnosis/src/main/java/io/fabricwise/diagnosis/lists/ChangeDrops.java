package io.fabricwise.diagnosis.lists;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import io.fabricwise.diagnosis.loss.counts.Claim;
import io.fabricwise.diagnosis.loss.counts.DropBounds;
import io.fabricwise.diagnosis.loss.counts.Traffic;
import io.fabricwise.diagnosis.loss.counts.Use;
import io.fabricwise.diagnosis.loss.tables.Leak;
import io.fabricwise.diagnosis.read.Known;
import io.fabricwise.diagnosis.read.MissingEvidence;
import io.fabricwise.diagnosis.trace.Branch;
import io.fabricwise.model.answer.LossList;
import io.fabricwise.model.packet.Outcome;
import io.fabricwise.rules.forwarding.HeaderSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;

/** The packets that one change lost of one pair, by symptom. */
final class ChangeDrops {
  private record Part(SortedSet<String> at, List<Claim> claims) {}

  private final SortedMap<Outcome, Part> parts = new TreeMap<>();
  private List<Branch> hidden = List.of();

  /** Adds its own part of what a spell lost in {@code [from, to)}. */
  void claim(Stages stages, Function<Branch, HeaderSet> own, long from, long to) {
    NavigableSet<Long> edges = new TreeSet<>(List.of(from, to));
    stages.phases(from, to).forEach(phase -> edges.add(phase.from()));
    for (long time : from < to ? edges.subSet(from, to) : Set.<Long>of()) {
      for (Branch branch : stages.spell().failingAt(time)) {
        HeaderSet headers = own.apply(branch);
        if (!headers.isEmpty()) {
          long end = requireNonNull(edges.higher(time));
          part(branch).claims().add(new Claim(branch.site(), headers, time, end));
        }
      }
    }
  }

  /** Names its loss in case that other faults take all the packets first. */
  void wouldLose(List<Branch> lost) {
    hidden = hidden.isEmpty() ? lost : hidden;
  }

  private Part part(Branch branch) {
    Part part =
        parts.computeIfAbsent(branch.outcome(), _ -> new Part(new TreeSet<>(), new ArrayList<>()));
    part.at().addAll(branch.at());
    return part;
  }

  /** When the last of its loss ended, or 0. */
  long lostUntil() {
    return parts.values().stream()
        .flatMap(part -> part.claims().stream())
        .mapToLong(Claim::to)
        .reduce(0, Math::max);
  }

  /** Empty if it may only shut headers that nobody uses. */
  Known<List<LossList.Drop>> count(Traffic traffic) {
    if (parts.isEmpty()) {
      hidden.forEach(this::part);
    }
    // Probes do not say how they were lost, so each symptom has only what it adds to those before.
    List<Claim> claims = new ArrayList<>();
    List<DropBounds> sums = Lists.newArrayList(DropBounds.NONE);
    List<MissingEvidence> lacks = List.of();
    for (Part part : parts.values()) {
      claims.addAll(part.claims());
      Known<DropBounds> sum = traffic.drops(claims);
      sums.add(sum.value());
      lacks = sum.lacks();
    }
    if (!lacks.isEmpty() && mayBeHarmless(claims, traffic)) {
      return new Known<>(List.of(), lacks);
    }
    List<LossList.Drop> drops = new ArrayList<>();
    for (Map.Entry<Outcome, Part> part : parts.entrySet()) {
      DropBounds before = sums.get(drops.size());
      DropBounds after = sums.get(drops.size() + 1);
      long most = Math.max(0, after.most() - before.most());
      long least = lacks.isEmpty() ? most : Math.clamp(after.least() - before.least(), 0, most);
      List<String> at = List.copyOf(part.getValue().at());
      drops.add(new LossList.Drop(part.getKey(), at, least, least < most ? (Long) most : null));
    }
    return new Known<>(drops, lacks);
  }

  private boolean mayBeHarmless(List<Claim> claims, Traffic traffic) {
    HeaderSet headers =
        HeaderSet.of(claims.stream().flatMap(claim -> claim.headers().parts().stream()).toList());
    return parts.keySet().equals(Set.of(Outcome.ACL_DENY))
        && traffic.use(headers, 0, Leak.OPEN).value() != Use.IN_USE;
  }
}
