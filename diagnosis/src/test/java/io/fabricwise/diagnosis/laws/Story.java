package io.fabricwise.diagnosis.laws;

import io.fabricwise.model.Prefix;
import io.fabricwise.model.Tuple;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A minute of a fabric of three leaves. Rack N is 10.0.N.0/24 and starts on leaf-N, and racks 1 and
 * 2 talk to each other.
 *
 * @param delays how many seconds each switch takes to apply a write
 * @param steps in order, and further apart than any delay
 */
record Story(int spineCount, Map<String, Double> delays, List<Flow> flows, List<Step> steps) {
  static final List<String> LEAVES = List.of("leaf-1", "leaf-2", "leaf-3");
  static final double LONGEST_DELAY = 0.3;

  /** Packets that one rack sends to a host and port of another, ten times a second. */
  record Flow(int src, int dst, int host, int port, int burst) {}

  static Prefix rack(int rack) {
    return Prefix.parse("10.0." + rack + ".0/24");
  }

  static List<String> spines(int count) {
    return IntStream.rangeClosed(1, count).mapToObj(i -> "spine-" + i).toList();
  }

  List<String> spines() {
    return spines(spineCount);
  }

  List<String> switches() {
    return Stream.concat(LEAVES.stream(), spines().stream()).toList();
  }

  Story upTo(double second) {
    return with(steps.stream().filter(step -> step.at() <= second).toList());
  }

  Story then(List<Step> more) {
    return with(Stream.concat(steps.stream(), more.stream()).toList());
  }

  private Story with(List<Step> others) {
    return new Story(spineCount, delays, flows, others);
  }

  static Story random(SplittableRandom random) {
    return new Author(random).write();
  }

  /** Takes about a third of its steps to mend or alter what an earlier one did. */
  private static final class Author {
    private final SplittableRandom random;
    private final List<String> spines;
    private final List<Step> steps = new ArrayList<>();
    private final List<Step> standing = new ArrayList<>();
    private double now = 6;
    private int names;

    Author(SplittableRandom random) {
      this.random = random;
      spines = spines(random.nextInt(2, 4));
    }

    Story write() {
      for (int left = random.nextInt(2, 9); left > 0; left--) {
        now += random.nextInt(3) == 0 ? random.nextDouble(0.4, 2) : random.nextDouble(2, 9);
        now = Math.rint(now * 1000) / 1000;
        Step step =
            !standing.isEmpty() && random.nextInt(5) < 2
                ? after(standing.remove(random.nextInt(standing.size())))
                : fresh();
        if (standing.stream().noneMatch(other -> subject(other).equals(subject(step)))) {
          steps.add(step);
          standing.addAll(stands(step) ? List.of(step) : List.of());
        }
      }
      var delays = new TreeMap<String, Double>();
      Stream.concat(LEAVES.stream(), spines.stream())
          .forEach(each -> delays.put(each, pick(0.005, 0.005, 0.04, LONGEST_DELAY)));
      List<Flow> flows = new ArrayList<>();
      for (int src : List.of(1, 2)) {
        flows.add(new Flow(src, 3 - src, 5, 443, 72));
        flows.add(new Flow(src, 3 - src, 200, 443, pick(0, 36, 36)));
        flows.add(new Flow(src, 3 - src, 5, 22, pick(0, 6)));
      }
      return new Story(spines.size(), delays, flows, steps);
    }

    private Step fresh() {
      String name = "n" + names++;
      return switch (random.nextInt(12)) {
        case 0, 1 -> new Step.Link(now, leaf(), spine(), true);
        case 2 -> new Step.Deploy(now, Rules.LATER.get(random.nextInt(Rules.LATER.size())));
        case 3 -> new Step.Vanish(now, device(), pick(1, 2), pick(1.0, 0.5));
        case 4 ->
            random.nextInt(3) == 0 && steps.stream().noneMatch(Step.Move.class::isInstance)
                ? new Step.Move(now, pick(1, 2), "leaf-3")
                : new Step.Put(now, line("nat", name));
        case 5 -> new Step.Put(now, Tuple.of("drain", Map.of("switch", spine()), Map.of()));
        default ->
            new Step.Put(
                now, line(pick("filter", "filter", "block", "exempt", "pin", "pin"), name));
      };
    }

    private Step after(Step step) {
      return switch (step) {
        case Step.Put(_, Tuple line)
            when !line.relation().equals("drain") && random.nextInt(3) == 0 -> {
          Tuple edited = line(line.relation(), line.text("name"));
          yield edited.equals(line) ? new Step.Remove(now, line) : new Step.Put(now, edited);
        }
        case Step.Put(_, Tuple line) -> new Step.Remove(now, line);
        case Step.Link link -> new Step.Link(now, link.leaf(), link.spine(), false);
        case Step.Deploy(_, String rule) -> new Step.Deploy(now, Rules.first(Rules.nameOf(rule)));
        case Step.Vanish loss -> new Step.Vanish(now, loss.device(), loss.rack(), 0);
        case Step.Remove _, Step.Move _ -> throw new IllegalStateException();
      };
    }

    private static boolean stands(Step step) {
      return switch (step) {
        case Step.Put _ -> true;
        case Step.Link link -> link.down();
        case Step.Deploy deploy -> !Rules.FIRST.contains(deploy.rule());
        case Step.Vanish loss -> loss.share() > 0;
        case Step.Remove _, Step.Move _ -> false;
      };
    }

    private static Object subject(Step step) {
      return switch (step) {
        case Step.Put put -> put.line().key();
        case Step.Remove gone -> gone.line().key();
        case Step.Link link -> List.of(link.leaf(), link.spine());
        case Step.Deploy deploy -> Rules.nameOf(deploy.rule());
        case Step.Vanish loss -> List.of(loss.device(), loss.rack());
        case Step.Move move -> move.rack();
      };
    }

    private Tuple line(String relation, String name) {
      Map<String, Object> fields =
          switch (relation) {
            case "filter" ->
                Map.of(
                    "on", device(),
                    "dst", addresses(),
                    "port", pick(0, 0, 0, 22, 443),
                    "priority", pick(100, 200, 400),
                    "action", pick("deny", "deny", "permit"));
            case "block" -> Map.of("dst", addresses());
            case "exempt" -> Map.of("switch", spine());
            case "nat" ->
                Map.of(
                    "on", leaf(),
                    "dst", addresses(),
                    "to", rack(pick(2, 3)).host(9));
            default -> pin();
          };
      return Tuple.of(relation, Map.of("name", name), fields);
    }

    /** One that sends packets back to where they came from makes a loop. */
    private Map<String, Object> pin() {
      String on = device();
      String via = pick("", LEAVES.contains(on) ? spine() : leaf());
      return Map.of(
          "on", on, "dst", addresses(), "action", via.isEmpty() ? "discard" : "next", "via", via);
    }

    private Prefix addresses() {
      Prefix rack = rack(pick(1, 2, 2, 2));
      return pick(rack, rack, rack, rack.upperHalf(), rack.host(5));
    }

    private String device() {
      return random.nextBoolean() ? leaf() : spine();
    }

    private String leaf() {
      return pick("leaf-1", "leaf-2");
    }

    private String spine() {
      return spines.get(random.nextInt(spines.size()));
    }

    @SafeVarargs
    private <T> T pick(T... among) {
      return among[random.nextInt(among.length)];
    }
  }
}
