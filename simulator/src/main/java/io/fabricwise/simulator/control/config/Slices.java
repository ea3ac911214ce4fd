package io.fabricwise.simulator.control.config;

import com.google.common.collect.Lists;
import io.fabricwise.simulator.fabric.Fabric;
import io.fabricwise.simulator.fabric.Layout;
import io.fabricwise.simulator.fabric.Role;
import io.fabricwise.simulator.scenario.ChangeRate;
import io.fabricwise.simulator.scenario.Names;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Groups of like switches, each the reach of one tenant line. No slice straddles the edge of a hot
 * or burst pattern, so those changes land exactly where the scenario says.
 */
public final class Slices {

  private static final int MAX_SWITCHES = 48;

  /**
   * {@code pod} is {@link Fabric#NONE} above the ToRs. The {@code suffix} names the worker, if
   * there are several.
   */
  public record Slice(
      int number, Role role, int pod, List<Integer> switches, int worker, String suffix) {
    public String name() {
      return role + "s-" + number + suffix;
    }

    /** The switches whose rack routes are retagged together. */
    public String band() {
      return role == Role.TOR ? "tors" + suffix : name();
    }
  }

  private Slices() {}

  static List<Slice> of(Fabric fabric, ChangeRate rate, int workers) {
    record Kind(Role role, int pod, int zone, List<Boolean> patterns) {}
    List<Names> patterns =
        Stream.concat(
                rate.hot().stream().map(ChangeRate.Hot::devices),
                rate.bursts().stream().map(ChangeRate.Burst::devices))
            .distinct()
            .toList();
    Map<Kind, List<Integer>> kinds = new LinkedHashMap<>();
    for (int device = 0; device < fabric.size(); device++) {
      String name = fabric.name(device);
      Role role = fabric.role(device);
      Kind kind =
          new Kind(
              role,
              role == Role.TOR ? fabric.pod(device) : Fabric.NONE,
              workers > 1 ? fabric.zone(device) : Fabric.NONE,
              patterns.stream().map(names -> names.matches(name)).toList());
      kinds.computeIfAbsent(kind, _ -> new ArrayList<>()).add(device);
    }
    var layout = Layout.acrossTiers(fabric, workers);
    List<Slice> slices = new ArrayList<>();
    kinds.forEach(
        (kind, switches) -> {
          int size = Math.ceilDiv(switches.size(), Math.ceilDiv(switches.size(), MAX_SWITCHES));
          for (List<Integer> part : Lists.partition(switches, size)) {
            int worker = layout.shareOf(part.get(part.size() / 2));
            slices.add(
                new Slice(
                    slices.size(),
                    kind.role(),
                    kind.pod(),
                    List.copyOf(part),
                    worker,
                    workers > 1 ? "/" + worker : ""));
          }
        });
    return slices;
  }
}
