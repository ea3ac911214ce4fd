package io.fabricwise.diagnosis;

import static io.fabricwise.diagnosis.TinyFabric.rack;
import static io.fabricwise.diagnosis.TinyFabric.route;

import io.fabricwise.model.Op;
import io.fabricwise.model.Prefix;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.Source;
import io.fabricwise.model.Tuple;
import io.fabricwise.model.packet.RackPair;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * A {@link TinyFabric} of 65 devices, whose faults come, go, return and overlap, one step at a
 * time. Some are recorded late. Its further racks hang off both pods in turn.
 */
final class RandomFabric {
  static final int RACKS = 7;

  /** A node keeps its survey only for a fabric of so many. */
  private static final int DEVICES = 65;

  final TinyFabric fabric = new TinyFabric();
  final List<String> story = new ArrayList<>();
  private final Random random;
  private final List<Runnable> undoes = new ArrayList<>();
  private final Set<Object> taken = new HashSet<>();
  private final List<String> silenced = new ArrayList<>();
  private int line = 100;
  private double now;

  RandomFabric(long seed) {
    random = new Random(seed);
    fabric.growTo(RACKS);
    for (int spare = fabric.history.devices().size(); spare < DEVICES; spare++) {
      fabric.insert("spare-" + spare, Tuple.of("hello", Map.of(), Map.of()), Source.INVENTORY);
    }
  }

  static List<RackPair> pairs() {
    return IntStream.range(0, RACKS * RACKS)
        .mapToObj(it -> new RackPair(it % RACKS, it / RACKS))
        .filter(it -> it.src() != it.dst())
        .toList();
  }

  /** Makes a fault or mends one. A switch that is behind sends its records two steps later. */
  void step(double second) {
    now = second;
    fabric.at(second);
    if (random.nextBoolean()) {
      catchUp();
    }
    if (!undoes.isEmpty() && random.nextInt(5) < 2) {
      undoes.remove(random.nextInt(undoes.size())).run();
      return;
    }
    // The faults are about few racks, so that they overlap.
    int dst = 2 + random.nextInt(2);
    int src = random.nextInt(2);
    Prefix hosts = pick(List.of(rack(dst), rack(dst), rack(dst).upperHalf()));
    String plane = String.valueOf(random.nextInt(2));
    List<String> switches =
        pick(
            List.of(
                List.of("tor-" + src),
                List.of("tor-" + dst),
                List.of("agg-0-" + plane),
                List.of("agg-1-0", "agg-1-1"),
                List.of("spine-" + plane + "-0")));
    switch (random.nextInt(5)) {
      case 0 -> addLine(switches, route("pinned", hosts, "discard", ""));
      case 1, 2 -> {
        Prefix from = random.nextBoolean() ? rack(src) : Prefix.ANY_V4;
        Map<String, ?> key =
            Map.of("name", "d" + line, "priority", 9, "src", from, "dst", hosts, "port", 0);
        addLine(switches, Tuple.of("acl", key, Map.of("action", "deny")));
      }
      case 3 -> {
        boolean loops = random.nextInt(3) == 0;
        addLine(
            List.of(loops ? "agg-0-" + plane : "tor-" + src),
            route("pinned", rack(dst), "next", loops ? "tor-" + src : "agg-0-" + plane));
      }
      default -> cut("agg-0-" + plane, "spine-" + plane + "-" + random.nextInt(2));
    }
  }

  void catchUp() {
    silenced.forEach(device -> note(device + " sends its records"));
    silenced.forEach(fabric::resume);
    silenced.clear();
  }

  private void addLine(List<String> switches, Tuple entry) {
    List<Object> slots = switches.stream().<Object>map(it -> List.of(it, entry.key())).toList();
    if (slots.stream().anyMatch(taken::contains)) {
      return;
    }
    taken.addAll(slots);
    int number = line++;
    if (silenced.isEmpty() && random.nextInt(3) == 0) {
      fabric.at(now - 1).silence(switches.getFirst());
      silenced.add(switches.getFirst());
      note(switches.getFirst() + " falls behind");
    }
    RecordId added = fabric.at(now).addLine(number);
    Runnable place = () -> switches.forEach(it -> fabric.derive(it, entry, added));
    place.run();
    note("line " + number + " puts " + entry + " on " + switches);
    Runnable revert =
        () -> {
          RecordId removed = fabric.removeLine(number);
          switches.forEach(it -> fabric.underive(it, entry, removed));
          taken.removeAll(slots);
          note("line " + number + " is removed");
        };
    Runnable placeAgain =
        () -> {
          place.run();
          undoes.add(revert);
          note("the entries of line " + number + " are back");
        };
    Runnable deleteByHand =
        () -> {
          switches.forEach(it -> fabric.add(it, Op.DELETE, entry, null));
          undoes.add(placeAgain);
          note("the entries of line " + number + " are deleted by hand");
        };
    undoes.add(random.nextInt(3) == 0 ? deleteByHand : revert);
  }

  /** Routing steers the packets for rack 2 round the link at once, and no others. */
  private void cut(String agg, String spine) {
    if (taken.add(agg)) {
      RecordId down = fabric.link(Op.INSERT, agg, spine);
      fabric.at(now + 0.2).underive(agg, TinyFabric.member(2, spine), down);
      note("the link from " + agg + " to " + spine + " fails");
      undoes.add(
          () -> {
            fabric.derive(agg, TinyFabric.member(2, spine), fabric.link(Op.DELETE, agg, spine));
            note("the link from " + agg + " to " + spine + " is back");
          });
    }
  }

  private <T> T pick(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  private void note(String text) {
    story.add(now + " s: " + text);
  }
}
