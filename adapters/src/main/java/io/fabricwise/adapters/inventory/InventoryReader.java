package io.fabricwise.adapters.inventory;

import static io.fabricwise.model.Checks.require;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.fabricwise.adapters.inventory.Inventory.End;
import io.fabricwise.adapters.inventory.Inventory.Link;
import io.fabricwise.adapters.inventory.Inventory.Rack;
import io.fabricwise.model.BadInputException;
import io.fabricwise.model.Prefix;
import io.fabricwise.model.StreamId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;

/** Reads the inventory file, a statement a line. */
final class InventoryReader {
  private final List<Rack> racks = new ArrayList<>();
  private final List<Link> links = new ArrayList<>();
  private final SortedMap<String, Map<String, String>> switches = new TreeMap<>();
  private final Set<Prefix> prefixes = new HashSet<>();
  private final Set<End> cabled = new HashSet<>();
  private final Set<End> serving = new HashSet<>();

  private InventoryReader() {}

  static Inventory read(String file, byte[] content) {
    InventoryReader reader = new InventoryReader();
    int number = 0;
    for (String line : new String(content, UTF_8).replace("\uFEFF", "").lines().toList()) {
      number++;
      String statement = line.replaceFirst("(^|\\s)#.*", "").strip();
      try {
        if (!statement.isEmpty()) {
          reader.add(statement.split("\\s+"));
        }
      } catch (BadInputException e) {
        throw new BadInputException(file + ":" + number + ": " + e.getMessage(), e);
      }
    }
    require(!reader.racks.isEmpty(), "%s names no rack", file);
    return new Inventory(
        List.copyOf(reader.racks),
        List.copyOf(reader.links),
        Collections.unmodifiableSortedMap(reader.switches));
  }

  private void add(String[] words) {
    switch (words[0]) {
      case "rack" -> addRack(words);
      case "link" -> addLink(words);
      case "switch" -> addSettings(words);
      default ->
          throw new BadInputException(
              "a line begins with rack, link or switch, not '" + words[0] + "'");
    }
  }

  private void addRack(String[] words) {
    require(
        words.length == 4 && words[1].matches("\\d{1,9}"),
        "expected: rack NUMBER PREFIX SWITCH[:PORT]");
    Rack rack = new Rack(Integer.parseInt(words[1]), Prefix.parse(words[2]), end(words[3]));
    require(prefixes.add(rack.prefix()), "%s already belongs to a rack", rack.prefix());
    require(!cabled.contains(rack.at()), "%s already has a link", words[3]);
    serving.add(rack.at());
    racks.add(rack);
  }

  private void addLink(String[] words) {
    require(words.length == 3, "expected: link SWITCH[:PORT] SWITCH[:PORT]");
    Link link = new Link(end(words[1]), end(words[2]));
    require(!link.near().device().equals(link.far().device()), "a link joins two switches");
    for (End end : List.of(link.near(), link.far())) {
      require(
          end.port().isEmpty() || (!serving.contains(end) && cabled.add(end)),
          "%s:%s already has a link or a rack",
          end.device(),
          end.port());
    }
    links.add(link);
  }

  private void addSettings(String[] words) {
    require(words.length >= 2, "expected: switch NAME [SETTING=VALUE ...]");
    Map<String, String> settings = settingsOf(words[1]);
    for (int i = 2; i < words.length; i++) {
      String[] pair = words[i].split("=", 2);
      require(pair.length == 2, "expected SETTING=VALUE, not '%s'", words[i]);
      require(settings.putIfAbsent(pair[0], pair[1]) == null, "%s is set twice", pair[0]);
    }
  }

  private End end(String word) {
    String[] parts = word.split(":", 2);
    settingsOf(parts[0]);
    return new End(parts[0], parts.length == 2 ? parts[1] : "");
  }

  private Map<String, String> settingsOf(String device) {
    return switches.computeIfAbsent(StreamId.checkDeviceName(device), _ -> new TreeMap<>());
  }
}
