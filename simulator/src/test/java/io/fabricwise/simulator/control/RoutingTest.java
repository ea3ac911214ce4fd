package io.fabricwise.simulator.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.fabricwise.simulator.control.config.Schema;
import io.fabricwise.simulator.fabric.Addresses;
import io.fabricwise.simulator.fabric.Fabric;
import io.fabricwise.simulator.scenario.Change;
import io.fabricwise.simulator.scenario.Link;
import io.fabricwise.simulator.scenario.ScenarioReader;
import io.fabricwise.simulator.scenario.Seconds;
import io.fabricwise.simulator.scenario.Statement;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The tables that the rules install, against a direct search for shortest up-then-down paths. */
class RoutingTest {
  private static final int FAR = 1000;

  static IntStream seeds() {
    return IntStream.range(0, 90);
  }

  /** The last thirty seeds divide the apps' work. */
  private static int workers(int seed) {
    return seed < 60 ? 1 : 2 + seed % 3;
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void nextHopsAreThoseOfTheShortestPaths(int seed) {
    SplittableRandom random = new SplittableRandom(seed);
    Rehearsal run =
        randomRun(random, workers(seed), List.of("link_down", "switch_down", "drain", "shutdown"));
    for (double seconds = 0.5; seconds < 14; seconds++) {
      run.at(seconds);
      Set<Link> cut = new HashSet<>();
      Set<String> avoided = new HashSet<>();
      for (Change change : run.scenario.changes()) {
        if (change.span().contains(seconds)) {
          switch (change.action()) {
            case Change.LinkDown down -> cut.addAll(down.links());
            case Change.SwitchDown down -> avoided.addAll(down.devices().patterns());
            case Change.WriteLine(_, _, Statement.Drain drain) ->
                avoided.addAll(drain.devices().patterns());
            case Change.WriteLine(_, _, Statement.Shutdown shutdown) -> cut.add(shutdown.link());
            default -> throw new AssertionError(change);
          }
        }
      }
      Paths paths = new Paths(run.fabric, cut, avoided);
      for (int rack = 0; rack < run.fabric.racks(); rack++) {
        for (int device = 0; device < run.fabric.size(); device++) {
          assertThat(run.tables(device).nextHops(Addresses.rack(rack).host(1)))
              .as("%s to rack %s at %s s", run.fabric.name(device), rack, seconds)
              .containsExactlyInAnyOrderElementsOf(paths.nextHops(device, rack));
        }
      }
    }
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void plannedChangesLoseNothingAtAnyMoment(int seed) {
    Rehearsal run =
        randomRun(new SplittableRandom(seed), workers(seed), List.of("drain", "shutdown"));
    SplittableRandom random = new SplittableRandom(seed);
    while (run.control.nextStepSeconds() < Seconds.NEVER) {
      List<List<Integer>> pairs =
          Stream.generate(
                  () ->
                      List.of(
                          random.nextInt(run.fabric.racks()), random.nextInt(run.fabric.racks())))
              .limit(6)
              .toList();
      Predicate<List<Integer>> works =
          pair ->
              run.ends(pair.getFirst(), pair.getLast())
                  .equals(Set.of("delivered@tor-" + pair.getLast()));
      Set<List<Integer>> interrupted = new HashSet<>();
      List<List<Integer>> worked = pairs.stream().filter(works).toList();
      run.afterEachChange = () -> worked.stream().filter(works.negate()).forEach(interrupted::add);
      run.at(run.control.nextStepSeconds());
      assertThat(interrupted).noneMatch(works);
    }
  }

  private static Rehearsal randomRun(SplittableRandom random, int workers, List<String> kinds) {
    boolean zoned = random.nextBoolean();
    String shape =
        """
        tables: {computed_routes: %s, app_workers: %s}
        fabric:
          pod_groups: [{pods: 2, tors_per_pod: %s, planes: [0, 1, 2]}, {pods: 2, tors_per_pod: %s, planes: %s}]
          spines_per_plane: [%s, 2, 1]
          converge_ms: 100
        %s"""
            .formatted(
                random.nextBoolean() ? "per_rack" : "per_pod",
                workers,
                1 + random.nextInt(3),
                1 + random.nextInt(3),
                List.of("[0, 1]", "[1, 2]", "[0, 1, 2]").get(random.nextInt(3)),
                1 + random.nextInt(3),
                zoned ? "  zones: 2\n  cores_per_plane: [2, 1, 1]\n" : "");
    Fabric whole = Fabric.of(ScenarioReader.parse("shape", "duration_s: 1\n" + shape).fabric());
    List<String> links = new ArrayList<>();
    for (int device = 0; device < whole.size(); device++) {
      for (int upper : whole.above(device)) {
        links.add("[" + whole.name(device) + ", " + whole.name(upper) + "]");
      }
    }
    Collections.shuffle(links, random);
    int missing = random.nextInt(5);
    String[] changes = new String[12];
    for (int i = 0; i < changes.length; i++) {
      String link = links.get(missing + random.nextInt(links.size() - missing));
      String device = whole.name(random.nextInt(whole.size()));
      String line =
          "config, file: %s.conf, line: %s, stmt: "
              .formatted(Schema.APPS.get(random.nextInt(12)), i + 1);
      String what =
          switch (kinds.get(random.nextInt(kinds.size()))) {
            case "link_down" -> "link_down, links: [" + link + "]";
            case "switch_down" -> "switch_down, devices: " + device;
            case "drain" -> line + "{type: drain, device: " + device + "}";
            default -> line + "{type: shutdown, link: " + link + "}";
          };
      // No two steps share a moment, so a pair that works before and after a step is its business
      // alone.
      double at = i + i / 100.0;
      changes[i] =
          "{at: %s, until: %s, kind: %s}"
              .formatted(i == 0 ? "initial" : at, at + 1.2 + random.nextInt(8), what);
    }
    return Rehearsal.of(shape + "  missing_links: " + links.subList(0, missing) + "\n", changes);
  }

  private record Paths(Fabric fabric, Set<Link> cut, Set<String> avoided) {
    List<String> nextHops(int device, int rack) {
      int distance = distance(device, rack);
      if (distance == 0 || distance >= FAR) {
        return List.of(distance == 0 ? "!delivered" : "!no_route");
      }
      return Stream.concat(
              usable(device, fabric.below(device))
                  .filter(next -> downwards(next, rack) == distance - 1),
              usable(device, fabric.above(device))
                  .filter(next -> distance(next, rack) == distance - 1))
          .map(fabric::name)
          .toList();
    }

    private int distance(int device, int rack) {
      return usable(device, fabric.above(device))
          .map(next -> 1 + distance(next, rack))
          .reduce(downwards(device, rack), Math::min);
    }

    private int downwards(int device, int rack) {
      return device == rack
          ? 0
          : usable(device, fabric.below(device))
              .map(next -> 1 + downwards(next, rack))
              .reduce(FAR, Math::min);
    }

    private Stream<Integer> usable(int device, List<Integer> neighbours) {
      return neighbours.stream()
          .filter(next -> !avoided.contains(fabric.name(next)))
          .filter(next -> !cut.contains(new Link(fabric.name(device), fabric.name(next))));
    }
  }
}
