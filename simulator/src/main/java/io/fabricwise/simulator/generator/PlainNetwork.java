package io.fabricwise.simulator.generator;

import com.google.common.collect.Maps;
import io.fabricwise.model.RecordId;
import io.fabricwise.model.Source;
import io.fabricwise.model.Tuple;
import io.fabricwise.simulator.control.Controllers;
import io.fabricwise.simulator.control.devices.DeviceLog;
import io.fabricwise.simulator.control.devices.Network;
import io.fabricwise.simulator.control.devices.SwitchTables;
import io.fabricwise.simulator.fabric.Fabric;
import io.fabricwise.simulator.scenario.ScenarioException;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Devices that hold their present tuples and record nothing. */
final class PlainNetwork implements Network {
  private final Fabric fabric;
  private final Map<String, Device> devices = new HashMap<>();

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

  /** A copy of every switch's tables. */
  Map<String, Tables> switches() {
    return Maps.toMap(fabric.names(), name -> device(name).copy());
  }

  /** One switch at one moment. */
  record Tables(boolean isOn, Map<String, List<Tuple>> relations) {
    List<Tuple> all(String relation) {
      return relations.getOrDefault(relation, List.of());
    }

    List<String> members(String group) {
      return PlainNetwork.members(all("member"), group);
    }
  }

  private static List<String> members(Collection<Tuple> members, String group) {
    return members.stream()
        .filter(member -> member.text("group").equals(group))
        .map(member -> member.text("next"))
        .sorted()
        .toList();
  }

  private static final class Device implements SwitchTables {
    private final String name;
    private final Map<String, Map<Tuple.Key, Tuple>> tables = new HashMap<>();
    private boolean on = true;
    private long seq;

    private Device(String name) {
      this.name = name;
    }

    private Tables copy() {
      return new Tables(
          on, Map.copyOf(Maps.transformValues(tables, table -> List.copyOf(table.values()))));
    }

    private Map<Tuple.Key, Tuple> table(String relation) {
      return tables.computeIfAbsent(relation, _ -> new LinkedHashMap<>());
    }

    private synchronized RecordId set(Tuple tuple, boolean present) {
      table(tuple.relation()).compute(tuple.key(), (_, _) -> present ? tuple : null);
      return new RecordId(name, 1, ++seq);
    }

    @Override
    public RecordId insert(Tuple tuple, Source source) {
      return set(tuple, true);
    }

    @Override
    public RecordId delete(Tuple tuple, Source source) {
      return set(tuple, false);
    }

    @Override
    public RecordId derive(Tuple tuple, String rule, List<RecordId> causes) {
      return set(tuple, true);
    }

    @Override
    public RecordId underive(Tuple tuple, String rule, List<RecordId> causes) {
      return set(tuple, false);
    }

    @Override
    public void power(boolean on) {
      this.on = on;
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
