package io.fabricwise.example;

import static io.fabricwise.model.Checks.require;

import io.fabricwise.model.Prefix;
import io.fabricwise.model.Relations;
import io.fabricwise.model.Source;
import io.fabricwise.model.Tuple;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Leaves that are each cabled to every spine. Leaf N serves rack N, which is 10.0.N.0/24. */
record Fabric(List<String> leaves, List<String> spines) {
  static final String APP = "trellis";
  static final String REPOSITORY = "policy-repo";
  static final String MONITOR = "link-watch";

  static Fabric of(int leaves, int spines) {
    return new Fabric(numbered("leaf-", leaves), numbered("spine-", spines));
  }

  private static List<String> numbered(String stem, int count) {
    return IntStream.range(0, count).mapToObj(i -> stem + i).toList();
  }

  List<String> devices() {
    return Stream.of(List.of(Relations.INVENTORY_DEVICE, APP, REPOSITORY, MONITOR), leaves, spines)
        .flatMap(List::stream)
        .toList();
  }

  String leaf(String name) {
    require(leaves.contains(name), "there is no leaf '%s'; the leaves are %s", name, leaves);
    return name;
  }

  String spine(String name) {
    require(spines.contains(name), "there is no spine '%s'; the spines are %s", name, spines);
    return name;
  }

  /** Records what diagnosis needs before it can trace: racks, cables, and who controls them. */
  void describe(Ledger ledger) {
    String inventory = Relations.INVENTORY_DEVICE;
    fact(ledger, inventory, Relations.CONTROLLER, Map.of("device", APP), Map.of("app", APP));
    fact(ledger, inventory, Relations.MONITOR, Map.of("device", MONITOR), Map.of());
    fact(ledger, inventory, Relations.REPOSITORY, Map.of("device", REPOSITORY), Map.of());
    for (int rack = 0; rack < leaves.size(); rack++) {
      String leaf = leaves.get(rack);
      Prefix prefix = Prefix.parse("10.0." + rack + ".0/24");
      fact(
          ledger,
          inventory,
          Relations.RACK,
          Map.of("rack", rack, "prefix", prefix),
          Map.of("switch", leaf));
      fact(ledger, leaf, Relations.ATTACHED, Map.of("prefix", prefix), Map.of());
      for (String spine : spines) {
        fact(ledger, leaf, Relations.LINK, Map.of("peer", spine), Map.of());
        fact(ledger, spine, Relations.LINK, Map.of("peer", leaf), Map.of());
      }
    }
  }

  private static void fact(
      Ledger ledger, String device, String relation, Map<String, ?> key, Map<String, ?> value) {
    ledger.insert(device, Tuple.of(relation, key, value), Source.INVENTORY);
  }
}
