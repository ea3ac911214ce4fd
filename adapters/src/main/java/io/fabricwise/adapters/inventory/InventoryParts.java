package io.fabricwise.adapters.inventory;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Multimap;
import com.google.common.collect.TreeMultimap;
import com.google.common.hash.Hashing;
import io.fabricwise.agent.Device;
import io.fabricwise.model.Relations;
import io.fabricwise.model.Source;
import io.fabricwise.model.Tuple;
import java.util.Collection;
import java.util.Map;

/**
 * Digests of what a listing of a kernel depends on, by which a copy of the inventory is compared
 * with the recorded one. Releases compare each other's, so what is hashed must not change.
 */
public final class InventoryParts {
  private InventoryParts() {}

  /** The switches come after the racks, so a device that has one of them has every rack. */
  public static void record(Device device, Inventory inventory, Collection<String> switches) {
    Multimap<String, String> facts = TreeMultimap.create();
    for (Inventory.Rack rack : inventory.racks()) {
      facts.put("rack " + rack.number(), rack.prefix() + " " + text(rack.at()));
    }
    for (Inventory.Probe probe : inventory.probes()) {
      probe
          .addresses()
          .forEach(address -> facts.put("rack " + probe.rack(), address.addressText()));
    }
    for (String name : switches) {
      Collection<String> own = facts.get("switch " + name);
      own.add(inventory.setting(name, "openflow").isPresent() ? "bridge" : "router");
      inventory
          .linksOf(name)
          .forEach(link -> own.add(text(link.near()) + " " + link.far().device()));
    }
    facts.asMap().forEach((part, lines) -> device.insert(tuple(part, lines), Source.INVENTORY));
  }

  private static String text(Inventory.End end) {
    return end.device() + ":" + end.port();
  }

  private static Tuple tuple(String part, Collection<String> lines) {
    String digest =
        Hashing.farmHashFingerprint64().hashString(String.join("\n", lines), UTF_8).toString();
    return Tuple.of(Relations.INVENTORY_PART, Map.of("part", part), Map.of("digest", digest));
  }
}
