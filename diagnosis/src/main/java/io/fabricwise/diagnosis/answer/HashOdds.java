package io.fabricwise.diagnosis.answer;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ImmutableMultiset;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multiset;
import io.fabricwise.diagnosis.loss.counts.Probes;
import io.fabricwise.diagnosis.trace.Trace;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.Value;
import io.fabricwise.rules.forwarding.Decision;
import io.fabricwise.rules.forwarding.HeaderSpace;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;

/** How likely it is that ECMP sends none of the probes a given way. */
final class HashOdds {
  /**
   * @param among how many decisions the hash chooses from for the same headers
   */
  private record Choice(Trace.Arrival at, Decision way, int among) {}

  /** The chances that a flow takes a member, and its least used cable. 0 if they are not known. */
  private record Share(double whole, double least) {}

  private final Map<List<Object>, Share> recorded = new HashMap<>();
  private final List<Choice> choices = new ArrayList<>();
  private final ListMultimap<Trace.Arrival, Choice> leadingTo = ArrayListMultimap.create();
  private final Map<Trace.Arrival, Double> reaching = new HashMap<>();

  /**
   * @param hashed the {@code hashed} records that hold on the trace's switches
   */
  HashOdds(Trace trace, Collection<StateRecord> hashed) {
    for (StateRecord record : hashed) {
      Tuple tuple = record.tuple();
      double total = Math.max(1, number(tuple, "total"));
      recorded.put(
          member(record.device(), tuple),
          new Share(number(tuple, "weight") / total, number(tuple, "least") / total));
    }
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

  private static long number(Tuple tuple, String field) {
    return tuple.find(field) instanceof Value.Int(long number) ? number : 0;
  }

  private static List<Object> member(String device, Tuple tuple) {
    return List.of(device, String.valueOf(tuple.find("group")), String.valueOf(tuple.find("next")));
  }

  private Share share(Choice choice) {
    return choice.way().choices().stream()
        .flatMap(
            entry -> Stream.ofNullable(recorded.get(member(choice.way().device(), entry.tuple()))))
        .findFirst()
        .orElse(new Share(1.0 / choice.among(), 1.0 / choice.among()));
  }

  /**
   * For each way out that a probe can take, the chance that none does.
   *
   * @param sent how many probes were drawn from the flows
   */
  <E> Map<E, Double> ofMissing(Probes probes, long sent, Function<Decision, E> exit) {
    List<E> exits = choices.stream().map(choice -> exit.apply(choice.way())).toList();
    List<HeaderSpace> headers = probes.headers();
    double sources = (double) headers.stream().map(HeaderSpace::src).distinct().count();
    double flowsOfEach = probes.byAddresses() ? 1 : Probes.SOURCE_PORTS / sources;
    double drawn = 1 - Math.pow(1 - 1 / (flowsOfEach * headers.size()), (double) sent);
    double[] chances =
        choices.stream()
            .mapToDouble(choice -> reached(choice.at()) * share(choice).least())
            .toArray();
    Map<E, Double> missed = new LinkedHashMap<>();
    for (HeaderSpace probe : headers) {
      Map<E, Double> taken = new LinkedHashMap<>();
      for (int i = 0; i < choices.size(); i++) {
        if (choices.get(i).way().part().overlaps(probe)) {
          taken.merge(exits.get(i), chances[i], Double::sum);
        }
      }
      taken.forEach(
          (way, chance) ->
              missed.merge(
                  way, Math.pow(Math.max(0, 1 - drawn * chance), flowsOfEach), (a, b) -> a * b));
    }
    return missed;
  }

  private double reached(Trace.Arrival at) {
    // A loop finds the 0 that is put here.
    Double reached = reaching.putIfAbsent(at, 0.0);
    if (reached == null) {
      List<Choice> before = leadingTo.get(at);
      reached =
          before.isEmpty()
              ? 1
              : before.stream().mapToDouble(it -> reached(it.at()) * share(it).whole()).sum();
      reaching.put(at, reached);
    }
    return reached;
  }
}
