package io.fabricwise.diagnosis.answer;

import io.fabricwise.diagnosis.loss.Scope;
import io.fabricwise.diagnosis.loss.counts.Probes;
import io.fabricwise.diagnosis.loss.tables.FlowClass;
import io.fabricwise.diagnosis.loss.tables.PathHistory;
import io.fabricwise.diagnosis.read.Durations;
import io.fabricwise.diagnosis.read.RecordedTables;
import io.fabricwise.diagnosis.read.TableHistory;
import io.fabricwise.diagnosis.trace.Trace;
import io.fabricwise.model.Prefix;
import io.fabricwise.model.Relations;
import io.fabricwise.model.StateRecord;
import io.fabricwise.model.Times;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.Value;
import io.fabricwise.model.answer.Answer;
import io.fabricwise.model.answer.TrafficChart;
import io.fabricwise.model.history.KeyFilter;
import io.fabricwise.model.history.Read;
import io.fabricwise.model.packet.Counts;
import io.fabricwise.model.packet.IpProtocol;
import io.fabricwise.model.packet.Outcome;
import io.fabricwise.rules.forwarding.Decision;
import io.fabricwise.rules.forwarding.Entry;
import io.fabricwise.rules.forwarding.HeaderSpace;
import io.fabricwise.rules.forwarding.Ports;
import io.fabricwise.rules.forwarding.Protocols;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * How far probes that arrive speak for a pair's other packets: for those that go the same way, and
 * only while they are sent and no entry could tell the two apart.
 */
final class ProbeReach {
  private static final int MAX_TRACES = 2_000;

  /**
   * No record says which path a probe took, so some chance is left, which the answer states. Four
   * addresses meet this for two paths, six for four, and eight for eight.
   */
  private static final double MOST_LIKELY_MISSED = 0.001;

  /** The prober takes turns over so many. */
  private static final int SIZES = 3;

  private static final int IPV6_FRAGMENT = 44;

  private static final Value TRUE = new Value.Bool(true);

  /** A way out of a switch. Packets that share one are alike to all that its tables do not show. */
  private record Exit(
      String device,
      boolean v6,
      @Nullable String next,
      @Nullable Prefix translatedTo,
      List<Value> framing) {
    static Exit of(Decision way) {
      return new Exit(
          way.device(),
          way.part().dst().v6(),
          way.next(),
          way.rewrites() ? way.leaving().dst() : null,
          way.matched().stream().map(Entry::tuple).flatMap(Exit::framing).toList());
    }

    /** A group's buckets may set Ethernet addresses too. */
    private static Stream<Value> framing(Tuple entry) {
      boolean group =
          entry.relation().equals(Relations.FLOW) && Value.of("group").equals(entry.find("action"));
      return Stream.concat(
          Stream.ofNullable(entry.find(Relations.ETHERNET_TO)),
          Stream.ofNullable(group ? entry.find("via") : null));
    }
  }

  /**
   * @param unprobed what the probes did not cross at some moment, though the pair's packets could
   * @param assumed that they took each of the other ways
   */
  record Ways(List<Answer.Unseen> unprobed, List<Answer.Assumed> assumed) {
    static Ways missing(List<Answer.Unseen> unprobed) {
      return new Ways(unprobed, List.of());
    }
  }

  private ProbeReach() {}

  static Ways ways(Scope scope, Probes probes, Scope.Span span) {
    Set<Answer.Unseen> unprobed = new LinkedHashSet<>();
    for (PathHistory path : scope.paths().paths()) {
      FlowClass flow = path.flow();
      long from = Math.max(span.since(), flow.from());
      long to = Math.min(span.until(), flow.to() - 1);
      if (from > to) {
        continue;
      }
      List<String> entrances =
          flow.src().switches().stream()
              .filter(
                  name ->
                      path.during(from, to).stream()
                          .anyMatch(phase -> phase.switches().contains(name)))
              .toList();
      if (entrances.size() > 1) {
        unprobed.add(
            new Answer.Unseen(
                entrances,
                "whether probes enter at each of the switches of " + flow.src().prefix(),
                "ping from a host that uses each"));
      }
      // A subnet has a gateway and ARP of its own.
      if (probes.headers().stream().noneMatch(flow.whole().headers()::overlaps)) {
        unprobed.add(
            new Answer.Unseen(
                flow.dst().switches(),
                "the way from %s to %s, which no probe takes"
                    .formatted(flow.src().prefix(), flow.dst().prefix()),
                "give the probes addresses in both prefixes, other than their last"));
      }
    }
    return unprobed.isEmpty()
        ? unprobedWays(scope, probes, span)
        : Ways.missing(List.copyOf(unprobed));
  }

  /** The ways that the tables send some of the packets, and none of the probes. */
  private static Ways unprobedWays(Scope scope, Probes probes, Scope.Span span) {
    Map<HeaderSpace, TableHistory> tables = new LinkedHashMap<>();
    long time = span.since();
    double worst = 0;
    Set<String> hashing = new TreeSet<>();
    HashedMembers hashed = new HashedMembers(scope, span);
    long sent = largestSent(scope, span);
    for (int traces = 0; time <= span.until(); traces++) {
      Set<Exit> probed = new HashSet<>();
      Map<Exit, Double> missed = new HashMap<>();
      List<Decision> asked = new ArrayList<>();
      for (FlowClass flow : flows(scope, time)) {
        TableHistory read =
            tables.computeIfAbsent(
                flow.whole().headers(),
                all ->
                    new RecordedTables(
                        scope.history(), all, flow.monitors(), span.since(), span.until()));
        Trace whole = flow.whole().tracer(read.at(time)).trace();
        List<Decision> all = ways(whole);
        asked.addAll(
            flow.whole().headers().equals(flow.headers())
                ? all
                : ways(flow.tracer(read.at(time)).trace()));
        HashOdds odds = new HashOdds(whole, hashed.at(time, whole));
        hashing.addAll(odds.switches());
        odds.ofMissing(probes, sent, Exit::of)
            .forEach((exit, chance) -> missed.merge(exit, chance, Math::min));
        List<Answer.Unseen> fragments = lostFragments(flow, whole);
        if (!fragments.isEmpty()) {
          return Ways.missing(fragments);
        }
        all.stream()
            .filter(way -> probes.headers().stream().anyMatch(way.part()::overlaps))
            .forEach(way -> probed.add(Exit.of(way)));
      }
      asked.removeIf(way -> way.outcome() != null && way.outcome() != Outcome.DELIVERED);
      List<Answer.Unseen> unprobed =
          asked.stream()
              .filter(way -> !probed.contains(Exit.of(way)))
              .map(ProbeReach::describe)
              .distinct()
              .toList();
      Optional<Decision> unlikely =
          asked.stream()
              .filter(way -> missed.getOrDefault(Exit.of(way), 0.0) > MOST_LIKELY_MISSED)
              .findFirst();
      if (!unprobed.isEmpty()) {
        return Ways.missing(unprobed);
      } else if (unlikely.isPresent()) {
        return Ways.missing(
            List.of(
                new Answer.Unseen(
                    List.of(unlikely.get().device()),
                    "whether a probe is hashed to each of its next hops, since they are few for so many paths, or it may not spread them evenly",
                    "give the probes more addresses, or hash=ports if every switch hashes ports. At a low rate, ask about a longer window")));
      } else if (traces == MAX_TRACES) {
        return Ways.missing(
            List.of(
                new Answer.Unseen(
                    List.copyOf(scope.paths().sources()),
                    "whether the probes took every way, since the tables changed so often",
                    "ask about a shorter window")));
      }
      for (Decision way : asked) {
        worst = Math.max(worst, missed.getOrDefault(Exit.of(way), 0.0));
      }
      time = Math.min(hashed.nextChange(time), nextChange(scope, tables.values(), time));
    }
    String that =
        "a probe was hashed to each next hop, "
            + (probes.byAddresses()
                ? String.format(
                    Locale.ROOT,
                    "which fails for a given one at most 1 time in %,d",
                    Math.min(1_000_000, (long) (1 / worst)))
                : "by its ports");
    return new Ways(
        List.of(),
        hashing.isEmpty() ? List.of() : List.of(new Answer.Assumed(List.copyOf(hashing), that)));
  }

  /**
   * How many probes of full size speak for a span. Only those test a path's MTU. A span of a moment
   * gets what the rate gives in the few seconds by which any window may be pulled back.
   */
  private static long largestSent(Scope scope, Scope.Span span) {
    List<TrafficChart.Span> seconds = scope.counts().spans(span.since(), span.until(), 1);
    LongSummaryStatistics sent =
        seconds.stream().mapToLong(TrafficChart.Span::sent).summaryStatistics();
    return Math.max(
            sent.getSum(),
            Math.max(0, sent.getMax()) * Durations.PULL_BACK / Counts.INTERVAL_MICROS)
        / SIZES;
  }

  /**
   * To a flow table a fragment has no port, so it goes the way of the ports that no flow names. In
   * IPv6, all but the first have a protocol of their own too.
   */
  private static List<Answer.Unseen> lostFragments(FlowClass flow, Trace whole) {
    Optional<HeaderSpace> datagrams =
        flow.headers()
            .withPorts(Ports.all())
            .within(new Protocols.One(IpProtocol.UDP), Ports.all());
    List<HeaderSpace> fragments = new ArrayList<>();
    if (flow.headers().ports() instanceof Ports.One) {
      datagrams.ifPresent(fragments::add);
    }
    if (datagrams.isPresent() && flow.headers().dst().v6()) {
      HeaderSpace.all(flow.headers().sources(), flow.headers().destinations())
          .within(new Protocols.One(IPV6_FRAGMENT), Ports.all())
          .ifPresent(fragments::add);
    }
    return whole.failing().stream()
        .filter(lost -> lost.headers().ports() instanceof Ports.AllBut)
        .filter(lost -> fragments.stream().anyMatch(lost.headers()::overlaps))
        .filter(lost -> !lost.headers().overlaps(flow.headers()))
        .filter(
            lost ->
                lost.last().matched().stream()
                    .anyMatch(entry -> Value.of("flows").equals(entry.tuple().find("action"))))
        .map(
            lost ->
                new Answer.Unseen(
                    List.of(lost.last().device()),
                    "whether UDP datagrams are fragmented, since its flows for a port or protocol do not match fragments, and those are lost",
                    "ask with --protocol tcp if only that matters"))
        .distinct()
        .toList();
  }

  private static long nextChange(Scope scope, Collection<TableHistory> tables, long time) {
    return Stream.concat(
            tables.stream().map(each -> each.nextChange(time)),
            scope.paths().paths().stream().map(path -> path.flow().from()))
        .filter(moment -> moment > time)
        .min(Long::compare)
        .orElse(Long.MAX_VALUE);
  }

  private static Answer.Unseen describe(Decision way) {
    return new Answer.Unseen(
        List.of(way.device()),
        "the way that %s takes from there%s, which no probe does"
            .formatted(way.part(), way.rewrites() ? ", translated to " + way.leaving().dst() : ""),
        "give the probes addresses among these packets'");
  }

  /** The first stretch of a span in which the probes had not begun, or stood still. */
  static List<Answer.Unseen> pause(Scope scope, Probes probes, Scope.Span span) {
    long sentThrough = span.since();
    for (TrafficChart.Span each : scope.counts().spans(span.since(), span.until(), 1)) {
      if (each.sent() == 0) {
        continue;
      }
      // At the lowest rate, jitter alone can leave one interval empty.
      if (Times.of(each.from()) - sentThrough > Counts.INTERVAL_MICROS) {
        return List.of(unsent(probes, sentThrough, Times.of(each.from()), "after"));
      }
      sentThrough = Times.of(each.to());
    }
    // Counts that are still to come show no pause, and are waited for elsewhere.
    long tooLong = sentThrough + Counts.INTERVAL_MICROS + 1;
    return tooLong <= span.until() && scope.counts().lacks(sentThrough, tooLong).isEmpty()
        ? List.of(unsent(probes, sentThrough, span.until(), "before"))
        : List.of();
  }

  private static Answer.Unseen unsent(Probes probes, long from, long to, String probedSide) {
    return new Answer.Unseen(
        List.of(probes.sender()),
        "the time from %s to %s, in which no probe was sent"
            .formatted(Times.format(from), Times.format(to)),
        "ask about the time " + probedSide + " it");
  }

  /**
   * The probes that, at either end of a span, went by other addresses or ports than the inventory
   * gives. What they lose is no sign of a fault, and what they cross is not known.
   */
  static List<Answer.Unseen> outdated(Scope scope, Probes probes, Scope.Span span) {
    List<Read.Select> reads = new ArrayList<>();
    for (long time : List.of(span.since(), span.until())) {
      for (int rack : probes.setups().keySet()) {
        reads.add(setup(probes.sender(), rack, time));
        reads.add(setup(probes.receiver(), rack, time));
      }
    }
    List<String> devices =
        scope.history().<StateRecord>read(reads).stream()
            .flatMap(result -> result.items().stream())
            .filter(
                used ->
                    !used.tuple()
                        .text("setup")
                        .equals(probes.setups().get((int) used.tuple().number("rack"))))
            .map(StateRecord::device)
            .distinct()
            .toList();
    return devices.isEmpty()
        ? List.of()
        : List.of(
            new Answer.Unseen(
                devices,
                "what became of the probes, since they went by another version of the inventory",
                "give every adapter and probe the same inventory"));
  }

  private static Read.Select setup(String device, int rack, long time) {
    return Read.Select.at(
        device, Relations.PROBE_SETUP, KeyFilter.ALL.where("rack", Value.of(rack)), time);
  }

  private static List<FlowClass> flows(Scope scope, long time) {
    return scope.paths().paths().stream()
        .map(PathHistory::flow)
        .filter(flow -> flow.from() <= time && time < flow.to())
        .toList();
  }

  private static List<Decision> ways(Trace trace) {
    return trace.ways().values().stream().flatMap(List::stream).toList();
  }

  /**
   * Whether an {@code unmodelled} entry could treat some of the pair's packets otherwise than the
   * probes.
   */
  static boolean isSelective(Scope scope, Tuple entry, long lastHeld) {
    if (!TRUE.equals(entry.find(Relations.SELECTIVE))) {
      return false;
    }
    if (!(entry.find("prefix") instanceof Prefix prefix)) {
      return true;
    }
    if (TRUE.equals(entry.find(Relations.BY_SOURCE))) {
      return flows(scope, lastHeld).stream()
          .anyMatch(flow -> flow.headers().src().overlaps(prefix));
    }
    // A host also needs its gateway's ARP, and nothing says which of the rack's addresses that has.
    boolean discovery = entry.find(Relations.DISCOVERY) != null;
    return flows(scope, lastHeld).stream()
        .anyMatch(flow -> concerns((discovery ? flow.whole() : flow).headers(), prefix));
  }

  private static boolean concerns(HeaderSpace headers, Prefix prefix) {
    return headers.src().overlaps(prefix) || headers.dst().overlaps(prefix);
  }
}
