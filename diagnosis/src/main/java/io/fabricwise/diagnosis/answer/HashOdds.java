package io.fabricwise.diagnosis.answer;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ImmutableMultiset;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multiset;
import io.fabricwise.diagnosis.trace.Trace;
import io.fabricwise.rules.forwarding.Decision;
import io.fabricwise.rules.forwarding.HeaderSpace;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/** How likely it is that ECMP, by addresses alone, sends none of the probes a given way. */
final class HashOdds {
  /**
   * @param among how many decisions the hash chooses from for the same headers
   */
  private record Choice(Trace.Arrival at, Decision way, int among) {}

  private final List<Choice> choices = new ArrayList<>();
  private final ListMultimap<Trace.Arrival, Choice> leadingTo = ArrayListMultimap.create();
  private final Map<Trace.Arrival, Double> reaching = new HashMap<>();

  HashOdds(Trace trace) {
    trace
        .ways()
        .forEach(
            (at, ways) -> {
              Multiset<HeaderSpace> parts =
                  ImmutableMultiset.copyOf(ways.stream().map(Decision::part).iterator());
              for (Decision way : ways) {
                Choice choice = new Choice(at, way, parts.count(way.part()));
                choices.add(choice);
                Trace.Arrival next = Trace.Arrival.after(way);
                if (next != null) {
                  leadingTo.put(next, choice);
                }
              }
            });
  }

  /** Those that have several ways for the same headers. */
  List<String> switches() {
    return choices.stream().filter(it -> it.among() > 1).map(it -> it.way().device()).toList();
  }

  /** For each way out that a probe can take, the chance that none does. */
  <E> Map<E, Double> ofMissing(List<HeaderSpace> probes, Function<Decision, E> exit) {
    List<E> exits = choices.stream().map(choice -> exit.apply(choice.way())).toList();
    Map<E, Double> missed = new LinkedHashMap<>();
    for (HeaderSpace probe : probes) {
      Map<E, Double> taken = new LinkedHashMap<>();
      for (int i = 0; i < choices.size(); i++) {
        if (choices.get(i).way().part().overlaps(probe)) {
          taken.merge(exits.get(i), chance(choices.get(i)), Double::sum);
        }
      }
      taken.forEach((way, chance) -> missed.merge(way, Math.max(0, 1 - chance), (a, b) -> a * b));
    }
    return missed;
  }

  private double chance(Choice choice) {
    // A loop finds the 0 that is put here.
    Double reached = reaching.putIfAbsent(choice.at(), 0.0);
    if (reached == null) {
      List<Choice> before = leadingTo.get(choice.at());
      reached = before.isEmpty() ? 1 : before.stream().mapToDouble(this::chance).sum();
      reaching.put(choice.at(), reached);
    }
    return reached / choice.among();
  }
}
