package io.fabricwise.diagnosis.laws;

import static io.fabricwise.diagnosis.laws.Recording.micros;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.LinkedHashMultiset;
import com.google.common.collect.Multiset;
import io.fabricwise.model.Prefix;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.history.MemoryHistory;
import io.fabricwise.model.packet.Counts;
import io.fabricwise.model.packet.Outcome;
import io.fabricwise.model.packet.RackPair;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Sends a story's packets through the recorded tables, with none of diagnosis's code. */
final class Traffic {
  private static final int BURSTS = 10;

  /** What became of packets at a switch. With no outcome, they were sent or received there. */
  private record Fate(RackPair pair, String device, Outcome outcome, boolean sent) {}

  private final Story story;
  private final Map<String, Map<Tuple.Key, Tuple>> tables = new HashMap<>();
  private final Map<List<Object>, Double> vanishing = new HashMap<>();
  private final List<Multiset<Fate>> seconds = new ArrayList<>();
  private Multiset<Fate> burst = HashMultiset.create();

  Traffic(Story story, Map<String, List<StateRecord>> records, int length) {
    this.story = story;
    List<StateRecord> changes =
        new ArrayList<>(
            records.values().stream()
                .flatMap(List::stream)
                .filter(each -> !List.of("sent", "applied").contains(each.tuple().relation()))
                .sorted(StateRecord.ORDER)
                .toList());
    List<Step> steps = new ArrayList<>(story.steps());
    for (int i = 0; i < length * BURSTS; i++) {
      double now = (i + 0.5) / BURSTS;
      int waiting = changes.size() + steps.size();
      while (!changes.isEmpty() && changes.getFirst().time() <= micros(now)) {
        StateRecord change = changes.removeFirst();
        tables
            .computeIfAbsent(change.device(), _ -> new LinkedHashMap<>())
            .compute(change.tuple().key(), (_, _) -> change.op().adds() ? change.tuple() : null);
      }
      while (!steps.isEmpty() && steps.getFirst().at() <= now) {
        if (steps.removeFirst() instanceof Step.Vanish(_, String device, int rack, double share)) {
          vanishing.put(List.of(device, rack), share);
        }
      }
      if (changes.size() + steps.size() < waiting) {
        burst = LinkedHashMultiset.create();
        story.flows().forEach(this::send);
      }
      if (i % BURSTS == 0) {
        seconds.add(LinkedHashMultiset.create());
      }
      seconds.getLast().addAll(burst);
    }
  }

  private void send(Story.Flow flow) {
    String leaf =
        entries("inventory", "rack", it -> it.number("rack") == flow.src())
            .findFirst()
            .orElseThrow()
            .text("switch");
    burst.add(new Fate(pairOf(flow), leaf, null, true), flow.burst());
    arrive(flow, Story.rack(flow.dst()).host(flow.host()), leaf, flow.burst(), List.of());
  }

  private static RackPair pairOf(Story.Flow flow) {
    return new RackPair(flow.src(), flow.dst());
  }

  private void arrive(Story.Flow flow, Prefix dst, String at, int all, List<Object> passed) {
    RackPair pair = pairOf(flow);
    int vanished = (int) (all * vanishing.getOrDefault(List.of(at, flow.dst()), 0.0));
    int packets = all - vanished;
    burst.add(new Fate(pair, at, null, false), all);
    burst.add(new Fate(pair, at, Outcome.SILENT, false), vanished);
    Prefix to =
        longest(entries(at, "rewrite", _ -> true), dst).map(it -> it.prefix("to")).orElse(dst);
    Optional<Tuple> route =
        Stream.of("pinned", "main")
            .flatMap(
                table ->
                    longest(entries(at, "route", it -> it.text("table").equals(table)), to)
                        .stream())
            .findFirst();
    List<String> hops = route.map(it -> nextHops(at, it)).orElse(List.of());
    Outcome end =
        passed.contains(List.of(at, dst))
            ? Outcome.LOOP
            : isDenied(at, dst, flow.port())
                ? Outcome.ACL_DENY
                : hops.isEmpty() ? ending(at, route, to) : null;
    if (end != null) {
      burst.add(new Fate(pair, at, end, false), packets);
      return;
    }
    List<Object> path = Stream.concat(passed.stream(), Stream.of(List.of(at, dst))).toList();
    for (int i = 0; i < hops.size(); i++) {
      String next = hops.get(i);
      int part = (packets + i) / hops.size();
      if (isDown(at, next) || isDown(next, at)) {
        burst.add(new Fate(pair, at, Outcome.DEAD_NEXT_HOP, false), part);
      } else {
        arrive(flow, to, next, part, path);
      }
    }
  }

  private boolean isDenied(String at, Prefix dst, int port) {
    return entries(at, "acl", it -> it.prefix("dst").contains(dst))
        .filter(it -> it.number("port") == 0 || it.number("port") == port)
        .max(
            Comparator.comparingLong((Tuple it) -> it.number("priority"))
                .thenComparing(Traffic::denies))
        .filter(Traffic::denies)
        .isPresent();
  }

  private static boolean denies(Tuple acl) {
    return acl.text("action").equals("deny");
  }

  private List<String> nextHops(String at, Tuple route) {
    String via = route.text("via");
    return switch (route.text("action")) {
      case "next" -> List.of(via);
      case "group" ->
          entries(at, "member", it -> it.text("group").equals(via))
              .map(it -> it.text("next"))
              .sorted()
              .toList();
      default -> List.of();
    };
  }

  private Outcome ending(String at, Optional<Tuple> route, Prefix dst) {
    return switch (route.map(it -> it.text("action")).orElse("")) {
      case "discard" -> Outcome.DISCARD;
      case "local" ->
          entries(at, "attached", it -> it.prefix("prefix").contains(dst)).findAny().isPresent()
              ? Outcome.DELIVERED
              : Outcome.WRONG_RACK;
      default -> Outcome.NO_ROUTE;
    };
  }

  private boolean isDown(String at, String peer) {
    return entries(at, "port_down", it -> it.text("peer").equals(peer)).findAny().isPresent();
  }

  private static Optional<Tuple> longest(Stream<Tuple> entries, Prefix dst) {
    return entries
        .filter(it -> it.prefix("dst").contains(dst))
        .min(
            Comparator.comparingInt((Tuple it) -> -it.prefix("dst").length())
                .thenComparing(it -> it.text("name")));
  }

  private Stream<Tuple> entries(String device, String relation, Predicate<Tuple> test) {
    return tables.get(device).values().stream()
        .filter(it -> it.relation().equals(relation))
        .filter(test);
  }

  /** A pair's packets that were sent in the seconds {@code [from, to)}, and ended in such a way. */
  long ended(RackPair pair, int from, int to, Predicate<Outcome> how) {
    return seconds.subList(from, to).stream()
        .mapToLong(
            fates ->
                count(
                    fates,
                    it -> it.pair().equals(pair) && it.outcome() != null && how.test(it.outcome())))
        .sum();
  }

  long lost(RackPair pair, int from, int to) {
    return ended(pair, from, to, how -> how != Outcome.DELIVERED);
  }

  private static long count(Multiset<Fate> fates, Predicate<Fate> test) {
    return fates.entrySet().stream()
        .filter(it -> test.test(it.getElement()))
        .mapToLong(Multiset.Entry::getCount)
        .sum();
  }

  /** A switch's counts of the seconds that are over by a time. */
  void addTo(MemoryHistory history, String device, long time) {
    for (int second = 0; second < seconds.size() && micros(second + 1) <= time; second++) {
      long from = micros(second);
      long to = micros(second + 1);
      List<Counts.PairRow> pairs = new ArrayList<>();
      List<Counts.TransitRow> transit = new ArrayList<>();
      Multiset<Fate> fates = seconds.get(second);
      for (Fate fate : fates.elementSet()) {
        RackPair pair = fate.pair();
        int packets = fates.count(fate);
        if (!fate.device().equals(device) || fate.outcome() == Outcome.SILENT) {
          continue;
        } else if (fate.sent() || fate.outcome() != null) {
          pairs.add(new Counts.PairRow(from, to, pair, fate.outcome(), packets, null));
        } else {
          int handled = packets - fates.count(new Fate(pair, device, Outcome.SILENT, false));
          transit.add(
              new Counts.TransitRow(
                  from, to, Counts.bucketOf(pair.src(), pair.dst()), packets, handled));
        }
      }
      history.addCounts(device, pairs, transit);
    }
  }
}
