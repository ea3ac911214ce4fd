package io.fabricwise.diagnosis;

import static io.fabricwise.diagnosis.TinyFabric.rack;
import static io.fabricwise.diagnosis.TinyFabric.route;

import io.fabricwise.model.Op;
import io.fabricwise.model.Prefix;
import io.fabricwise.model.Source;
import io.fabricwise.model.Tuple;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** A change to a {@link FilterHistory} that alters the fate of no packet that is sent. */
enum NeutralChange {
  NONE,
  INVENTORY_RESTARTS,
  RACK_GETS_A_REMARK,
  RACK_IS_REMOVED_AND_WRITTEN_BACK,
  RACK_IS_RESPELLED,
  RACK_GETS_AN_IDLE_SUBNET,
  RACK_GETS_AN_IDLE_SWITCH,
  PERMITS_CUT_THE_HEADERS,
  EACH_FILTER_IS_TWO_ENTRIES,
  TELNET_WAS_ALWAYS_DENIED,
  IDLE_HOST_WAS_ALWAYS_DENIED,
  IDLE_HOST_WAS_ALWAYS_DISCARDED;

  private static final Prefix IDLE_HOST = rack(2).host(201);

  /** Whether it is made at second 0, and not at some time among the edits. */
  boolean isOld() {
    return compareTo(EACH_FILTER_IS_TWO_ENTRIES) >= 0;
  }

  /** Only counts show that nobody sends some headers. A host that worked once is an outage. */
  boolean isNeutralIn(FilterHistory history) {
    return switch (this) {
      case TELNET_WAS_ALWAYS_DENIED -> history.counted;
      case IDLE_HOST_WAS_ALWAYS_DENIED, IDLE_HOST_WAS_ALWAYS_DISCARDED ->
          history.counted && history.filteredFromTheStart;
      default -> true;
    };
  }

  String program() {
    return this != EACH_FILTER_IS_TWO_ENTRIES
        ? FilterHistory.PROGRAM
        : "relation part(whole: prefix, half: prefix).\n"
            + FilterHistory.PROGRAM.replace(
                "N, S, R, D, P, A).", "N, S, R, W, P, A), part(@\"config\", W, D).");
  }

  void apply(TinyFabric fabric, RuleApp app, int second) {
    Consumer<Tuple> list = tuple -> fabric.insert("inventory", tuple, Source.INVENTORY);
    Map<String, String> home = Map.of("switch", "tor-2");
    switch (this) {
      case NONE -> {}
      case INVENTORY_RESTARTS -> fabric.restate("inventory", _ -> true);
      case RACK_GETS_A_REMARK ->
          list.accept(listing(rack(2), Map.of("switch", "tor-2", "owner", "storage")));
      case RACK_IS_REMOVED_AND_WRITTEN_BACK -> {
        fabric.add("inventory", Op.DELETE, listing(rack(2), home), Source.INVENTORY);
        fabric.at(second + 0.1).insert("inventory", listing(rack(2), home), Source.INVENTORY);
      }
      case RACK_IS_RESPELLED -> list.accept(listing("10.0.2.1/24", home));
      case RACK_GETS_AN_IDLE_SUBNET -> {
        for (String device : List.copyOf(fabric.history.devices())) {
          if (device.matches("(tor|agg|spine).*")) {
            String action = device.equals("tor-2") ? "local" : "group";
            fabric.insert(device, route("main", rack(7), action, "to-2"), Source.INVENTORY);
          }
        }
        fabric.insert(
            "tor-2", Tuple.of("attached", Map.of("prefix", rack(7)), Map.of()), Source.INVENTORY);
        list.accept(listing(rack(7), home));
      }
      case RACK_GETS_AN_IDLE_SWITCH -> {
        fabric.insert(
            "tor-3", Tuple.of("attached", Map.of("prefix", rack(2)), Map.of()), Source.INVENTORY);
        list.accept(Tuple.of("attachment", Map.of("rack", 2, "switch", "tor-3"), Map.of()));
      }
      case PERMITS_CUT_THE_HEADERS -> {
        app.put(second, new FilterHistory.Line("a", "agg-0-0", 5, 0, 443, "permit").tuple());
        app.put(second, new FilterHistory.Line("b", "agg-0-1", 5, 9, 23, "permit").tuple());
      }
      case EACH_FILTER_IS_TWO_ENTRIES -> {
        app.describe(part(rack(2), rack(2).lowerHalf()));
        app.describe(part(rack(2), rack(2).upperHalf()));
        Stream.of(FilterHistory.SERVER, FilterHistory.LONE_HOST)
            .map(rack(2)::host)
            .forEach(host -> app.describe(part(host, host)));
      }
      case TELNET_WAS_ALWAYS_DENIED -> beforeRack2(fabric, TinyFabric.deny(rack(2), 23));
      case IDLE_HOST_WAS_ALWAYS_DENIED -> beforeRack2(fabric, TinyFabric.deny(IDLE_HOST, 0));
      case IDLE_HOST_WAS_ALWAYS_DISCARDED ->
          beforeRack2(fabric, route("pinned", IDLE_HOST, "discard", ""));
    }
  }

  private static void beforeRack2(TinyFabric fabric, Tuple entry) {
    List.of("agg-1-0", "agg-1-1").forEach(agg -> fabric.insert(agg, entry, Source.INVENTORY));
  }

  private static Tuple listing(Object prefix, Map<String, String> value) {
    return Tuple.of("rack", Map.of("rack", 2, "prefix", prefix), value);
  }

  private static Tuple part(Prefix whole, Prefix half) {
    return Tuple.of("part", Map.of("whole", whole, "half", half), Map.of());
  }
}
