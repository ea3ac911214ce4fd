#!/usr/bin/env python3
# Trigger: no fault of the cluster. Packets end on a switch where the recorded tables do not end them, and that switch counts them:
#   from rack 1 to 2 the spine drops 40 of every 100 as `no_route` (its hardware lacks an entry that it recorded);
#   from rack 2 to 1 a recorded deny on tor-2 is not in the hardware, and tor-1 delivers all 100.
# Expected (P68): complete `traffic` has exactly the packets that the devices counted, as `packets` does.
# Got: complete, with 0 dropped in the first case and 0 delivered in the second.
# Exits 1 while the bug is there, 0 once it is gone, 2 if the set-up failed. With --control the packets end where the tables say.
from records_lib import *

PROGRAM = """
import io.fabricwise.agent.*; import io.fabricwise.model.*; import io.fabricwise.model.packet.*;
import java.nio.file.Path; import java.time.Duration; import java.util.*;

public class Fabric {
  static Agent agent;

  static void put(String device, String relation, Map<String, ?> key, Map<String, ?> value) throws Exception {
    agent.device(device).insert(Tuple.of(relation, key, value), new Source.Inventory());
  }

  static void route(String device, String dst, String action, String via) throws Exception {
    put(device, "route", Map.of("table", "main", "dst", Prefix.parse(dst), "name", "s"), Map.of("action", action, "via", via));
  }

  static void end(long at, String name, int src, int dst, int count, Outcome outcome) throws Exception {
    Device device = agent.device(name);
    Train train = new Train();
    for (int i = 0; i < count; i++) train.add(at, 100, i);
    Hop hop = new Hop(device.template(Tuple.of("hop", Map.of("action", outcome.word()), Map.of()), List.of()), List.of());
    Header header = new Header(Prefix.parse("10.0." + src + ".1/32"), Prefix.parse("10.0." + dst + ".1/32"), 6, 1000, 80);
    device.ended(at, new Flow(new RackPair(src, dst), header, List.of(hop), outcome), train);
  }

  public static void main(String[] given) throws Exception {
    long start = Long.parseLong(given[1]);
    boolean control = Boolean.parseBoolean(given[2]);
    agent = Agent.connect(Path.of(given[0]), new AgentOptions().startAt(start));
    for (int rack = 1; rack <= 2; rack++) {
      String tor = "tor-" + rack, prefix = "10.0." + rack + ".0/24";
      put("inventory", "rack", Map.of("rack", rack, "prefix", Prefix.parse(prefix)), Map.of("switch", tor));
      put(tor, "attached", Map.of("prefix", Prefix.parse(prefix)), Map.of());
      put(tor, "link", Map.of("peer", "spine"), Map.of());
      put("spine", "link", Map.of("peer", tor), Map.of());
      route(tor, prefix, "local", "");
      route(tor, "10.0.0.0/16", "next", "spine");
      route("spine", prefix, "next", tor);
    }
    if (!control) {
      Map<String, ?> key = Map.of("name", "x", "priority", 10, "src", Prefix.parse("0.0.0.0/0"), "dst", Prefix.parse("10.0.1.0/24"), "port", 0);
      put("tor-2", "acl", key, Map.of("action", "deny"));
    }
    for (int second = 1; second < 60; second++) {
      long at = start + second * 1_000_000L + 100_000;
      agent.advanceTo(at);
      agent.device("tor-1").sent(at, new RackPair(1, 2), 100);
      end(at, "tor-2", 1, 2, 60, Outcome.DELIVERED);
      end(at, control ? "tor-2" : "spine", 1, 2, 40, Outcome.NO_ROUTE);
      agent.device("tor-2").sent(at, new RackPair(2, 1), 100);
      end(at, "tor-1", 2, 1, 100, Outcome.DELIVERED);
    }
    agent.advanceTo(start + 70_000_000L);
    System.exit(agent.flush(Duration.ofSeconds(30)) ? 0 : 1);
  }
}
"""
cluster, start = Cluster("a"), (int(time.time()) - 600) * 10**6
open(TMP + "/Fabric.java", "w").write(PROGRAM)
java = os.path.join(os.environ["JAVA_HOME"], "bin", "java") if "JAVA_HOME" in os.environ else "java"
subprocess.run(
    [
        java,
        "-Xmx512m",
        "--enable-native-access=ALL-UNNAMED",
        "-cp",
        "cli/target/lib/*",
        TMP + "/Fabric.java",
        cluster.folder,
        str(start),
        str(CONTROL),
    ],
    check=True,
    timeout=120,
)

wrong = []
for src, dst, counted in ((1, 2, (100, 60, 40)), (2, 1, (100, 100, 0))):
    window = dict(src=src, dst=dst, since=iso(start + 20 * 10**6), until=iso(start + 30 * 10**6))
    traffic, packets = (
        cluster.ask("a", "traffic", **window),
        cluster.ask("a", "packets", limit=10000, **window),
    )
    seconds = {(span["sent"], span["delivered"], span["dropped"]) for span in traffic["spans"]}
    outcomes = [packet["outcome"] for packet in packets["packets"]]
    print(
        f"{src} to {dst}: counted {counted}; traffic complete {traffic['complete']} {seconds};",
        "packets",
        {each: outcomes.count(each) for each in set(outcomes)},
    )
    if traffic["complete"] and seconds != {counted}:
        wrong.append(f"{src} to {dst} has {seconds} for {counted}")
    assert traffic["complete"] or not CONTROL
if wrong:
    finish(
        1,
        "BUG: complete `traffic` differs from what was counted (sent, delivered, dropped): "
        + "; ".join(wrong),
    )
finish(0, "ok: `traffic` has what was counted, or is incomplete")
