package io.fabricwise.simulator.generator;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.Source;
import io.fabricwise.model.Tuple;
import io.fabricwise.simulator.control.Controllers;
import io.fabricwise.simulator.control.devices.DeviceLog;
import io.fabricwise.simulator.control.devices.Network;
import io.fabricwise.simulator.control.devices.SwitchTables;
import io.fabricwise.simulator.fabric.Fabric;
import io.fabricwise.simulator.scenario.ScenarioException;
import io.fabricwise.simulator.scenario.Seconds;
import it.unimi.dsi.fastutil.doubles.DoubleArrayList;
import it.unimi.dsi.fastutil.doubles.DoubleList;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Devices that hold their present tuples and record nothing.
 *
 * <p>Each write has an <em>origin</em>: the second of the step that set it off, by way of any
 * number of apps. So a late change to a table is told from another that was made meanwhile.
 */
final class PlainNetwork implements Network {
  private static final Set<String> FORWARDING =
      Set.of("acl", "attached", "link", "member", "port_down", "rejected", "rewrite", "route");

  /** A full table moves no packet, but decides what becomes of the next route. */
  private static final Set<String> COPIED = Sets.union(FORWARDING, Set.of("table_full"));

  private final Fabric fabric;
  private final Map<String, Device> devices = new HashMap<>();
  private final Map<Double, Double> heard = new HashMap<>();
  private final Map<Tuple, Double> settlingSince = new HashMap<>();

  /** By the second of a failure, when routing began to react to it. */
  private final Map<Double, Double> reactions = new HashMap<>();

  private List<Write> changed = new ArrayList<>();
  private double seconds = Seconds.INITIAL;

  PlainNetwork(Fabric fabric) {
    this.fabric = fabric;
    fabric.names().forEach(name -> devices.put(name, new Device(name)));
    Controllers.DEVICES.forEach(name -> devices.put(name, new Device(name)));
  }

  @Override
  public SwitchTables tables(int device) {
    return device(fabric.name(device));
  }

  @Override
  public DeviceLog log(String device) {
    return device(device);
  }

  private Device device(String name) {
    Device device = devices.get(name);
    if (device == null) {
      throw new ScenarioException("a rule writes to '" + name + "', which is no device");
    }
    return device;
  }

  void advanceTo(double now) {
    seconds = now;
  }

  /** The changes to forwarding since the last call. */
  List<Write> takeChanged() {
    List<Write> taken = changed;
    changed = new ArrayList<>();
    return taken;
  }

  /** For each origin, when an app first derived something from it. */
  Map<Double, Double> heard() {
    return heard;
  }

  /**
   * The apps take steps in order, so a firing is part of the newest that it cites. Only the
   * reaction to a failure comes later than the step that triggers it.
   */
  private double origin(List<RecordId> causes) {
    double trigger = origin(causes.getFirst());
    double newest = causes.stream().mapToDouble(this::origin).max().orElseThrow();
    return newest <= reactions.getOrDefault(trigger, trigger) ? trigger : newest;
  }

  private double origin(RecordId id) {
    return device(id.device()).origins.getDouble((int) id.seq() - 1);
  }

  /** A copy of every switch's tables. */
  Map<String, Tables> switches() {
    return Maps.toMap(fabric.names(), name -> device(name).copy());
  }

  /** A step's change to one entry of a switch, or without an entry, to its power. */
  record Arrival(String device, Tuple.@Nullable Key entry, double origin) {}

  /**
   * An arrival as one run had it.
   *
   * @param tuple what the entry then held
   * @param isOn whether the switch then had power
   */
  record Write(Arrival arrival, double seconds, @Nullable Tuple tuple, boolean isOn) {}

  /** One switch at one moment. */
  record Tables(boolean isOn, Map<String, List<Tuple>> relations) {
    List<Tuple> all(String relation) {
      return relations.getOrDefault(relation, List.of());
    }

    List<String> members(String group) {
      return PlainNetwork.members(all("member"), group);
    }

    Tables after(Write write) {
      Tuple.Key entry = write.arrival().entry();
      if (entry == null) {
        return new Tables(write.isOn(), relations);
      }
      Map<String, List<Tuple>> changed = new HashMap<>(relations);
      changed.put(
          entry.relation(),
          Stream.concat(
                  all(entry.relation()).stream().filter(each -> !each.key().equals(entry)),
                  Stream.ofNullable(write.tuple()))
              .toList());
      return new Tables(isOn, changed);
    }
  }

  private static List<String> members(Collection<Tuple> members, String group) {
    return members.stream()
        .filter(member -> member.text("group").equals(group))
        .map(member -> member.text("next"))
        .sorted()
        .toList();
  }

  private final class Device implements SwitchTables {
    private final String name;
    private final Map<String, Map<Tuple.Key, Tuple>> tables = new HashMap<>();
    private final DoubleList origins = new DoubleArrayList();
    private boolean on = true;
    private @Nullable Tables copy;

    private Device(String name) {
      this.name = name;
    }

    private Tables copy() {
      if (copy == null) {
        copy = new Tables(on, Maps.toMap(COPIED, each -> List.copyOf(table(each).values())));
      }
      return copy;
    }

    private Map<Tuple.Key, Tuple> table(String relation) {
      return tables.computeIfAbsent(relation, _ -> new LinkedHashMap<>());
    }

    private RecordId set(Tuple tuple, boolean present, double origin) {
      Map<Tuple.Key, Tuple> table = table(tuple.relation());
      boolean differs =
          present
              ? !tuple.equals(table.put(tuple.key(), tuple))
              : table.remove(tuple.key()) != null;
      if (differs && FORWARDING.contains(tuple.relation()) && fabric.has(name)) {
        changed(tuple.key(), origin);
      } else if (differs && COPIED.contains(tuple.relation())) {
        copy = null;
      }
      origins.add(origin);
      return new RecordId(name, 1, origins.size());
    }

    private void changed(Tuple.@Nullable Key entry, double origin) {
      copy = null;
      Tuple held = entry == null ? null : table(entry.relation()).get(entry);
      changed.add(new Write(new Arrival(name, entry, origin), seconds, held, on));
    }

    private RecordId follow(Tuple tuple, boolean present, List<RecordId> causes) {
      double origin = origin(causes);
      if (!fabric.has(name)) {
        heard.putIfAbsent(origin, seconds);
      }
      return set(tuple, present, origin);
    }

    @Override
    public RecordId insert(Tuple tuple, Source source) {
      if (tuple.relation().endsWith("_settling")) {
        settlingSince.put(tuple, seconds);
      }
      return set(tuple, true, seconds);
    }

    @Override
    public RecordId delete(Tuple tuple, Source source) {
      Optional.ofNullable(settlingSince.remove(tuple)).ifPresent(at -> reactions.put(at, seconds));
      return set(tuple, false, seconds);
    }

    @Override
    public RecordId derive(Tuple tuple, String rule, List<RecordId> causes) {
      return follow(tuple, true, causes);
    }

    @Override
    public RecordId underive(Tuple tuple, String rule, List<RecordId> causes) {
      return follow(tuple, false, causes);
    }

    @Override
    public void power(boolean on) {
      this.on = on;
      changed(null, seconds);
    }

    @Override
    public @Nullable Tuple installedRoute(Tuple route) {
      return table(route.relation()).get(route.key());
    }

    @Override
    public List<String> members(String group) {
      return PlainNetwork.members(table("member").values(), group);
    }
  }
}
