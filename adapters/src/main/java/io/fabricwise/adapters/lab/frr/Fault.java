package io.fabricwise.adapters.lab.frr;

import static io.fabricwise.adapters.lab.frr.Plan.IPV4;
import static io.fabricwise.adapters.lab.frr.Plan.address;
import static io.fabricwise.adapters.lab.frr.Plan.prefix;
import static io.fabricwise.adapters.lab.frr.Plan.routerBgp;
import static io.fabricwise.adapters.lab.frr.Step.Edit.add;

import io.fabricwise.model.Prefix;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;

/** The ways in which the lab cuts rack 17 off from rack 903. */
public enum Fault {
  PREFIX_LIST,
  ROUTE_MAP,
  NETWORK_REMOVED,
  STATIC_BLACKHOLE,
  NEIGHBOR_SHUTDOWN,
  LINKS_FAIL,
  STATIC_LOOP,
  HIJACK,
  WRONG_REMOTE_AS,
  INTERFACE_SHUTDOWN;

  public static final String SOURCE = "leaf-1";
  public static final String TARGET = "leaf-4";

  /** Each step is needed for the loss. */
  public List<Step> steps(Random random) {
    Prefix rack = prefix(TARGET);
    Prefix half = random.nextBoolean() ? rack.lowerHalf() : rack.upperHalf();
    int first = random.nextInt(2);
    String spine = Plan.SPINES.get(first);
    int seq = 10 + random.nextInt(40);
    return switch (this) {
      case PREFIX_LIST -> List.of(deny(SOURCE, seq, rack));
      case ROUTE_MAP -> {
        String entry = "route-map EXPORT deny " + seq;
        yield List.of(
            add(TARGET, "ip prefix-list RETIRED seq 5 permit 10.3.128.0/20 le 24"),
            add(TARGET, entry),
            add(TARGET, "match ip address prefix-list RETIRED", entry));
      }
      case NETWORK_REMOVED ->
          List.of(add(TARGET, "network " + rack, routerBgp(TARGET), IPV4).undone());
      case STATIC_BLACKHOLE -> List.of(add(spine, "ip route " + rack + " blackhole"));
      case NEIGHBOR_SHUTDOWN -> List.of(add(TARGET, "neighbor FABRIC shutdown", routerBgp(TARGET)));
      case LINKS_FAIL ->
          List.of(
              new Step.Cable(SOURCE, spine, false),
              new Step.Cable(TARGET, Plan.SPINES.get(1 - first), false));
      case STATIC_LOOP -> List.of(add(spine, "ip route " + rack + " " + address(SOURCE, spine)));
      case HIJACK ->
          List.of(
              add("leaf-2", "ip route " + half + " blackhole"),
              add("leaf-2", "network " + half, routerBgp("leaf-2"), IPV4));
      case WRONG_REMOTE_AS ->
          List.of(
              new Step.Edit(
                  SOURCE,
                  List.of(routerBgp(SOURCE)),
                  "neighbor FABRIC remote-as 65000",
                  "neighbor FABRIC remote-as 65010"));
      case INTERFACE_SHUTDOWN -> List.of(add(TARGET, "shutdown", "interface rack"));
    };
  }

  /** Changes that look as guilty, and break other things or nothing. */
  public static List<Step> decoys(Random random) {
    Prefix other = prefix("leaf-3");
    String spine = Plan.SPINES.get(random.nextInt(2));
    List<Step> decoys =
        new ArrayList<>(
            List.of(
                deny(SOURCE, 50 + random.nextInt(20), other),
                deny(TARGET, 50 + random.nextInt(20), prefix("leaf-2")),
                deny("leaf-3", 50 + random.nextInt(20), prefix(TARGET)),
                add(SOURCE, "ip route 10.3.136.0/24 blackhole"),
                add(spine, "ip route " + other + " blackhole"),
                add("leaf-3", "network " + other, routerBgp("leaf-3"), IPV4).undone(),
                add("leaf-3", "neighbor FABRIC shutdown", routerBgp("leaf-3")),
                add(TARGET, "route-map UNUSED deny 10"),
                new Step.Cable("leaf-3", spine, false)));
    Collections.shuffle(decoys, random);
    return decoys.subList(0, 6);
  }

  private static Step deny(String router, int seq, Prefix prefix) {
    return add(router, "ip prefix-list RACKS seq " + seq + " deny " + prefix);
  }
}
