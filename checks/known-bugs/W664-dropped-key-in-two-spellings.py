#!/usr/bin/env python3
# Trigger: under WhenFull.DROP with full memory, a switch inserts a route, deletes it under another spelling of
#   the same key, and inserts it again. The cable is then mended, and the agent restates what it dropped.
# Expected (P66, P50; agent.md: a value "may be spelt in any way, and is saved in its one form"): the route is live.
# Got: flush is true and `tuples` is complete, but the route is absent: the delete was restated last.
# Control: the same calls, with room in memory.
import time

from clients_lib import *


def check():
    cluster, cable = Cluster(), Cable()
    agent = Program("""
      Agent agent = Agent.connect(Path.of(args[0]), new AgentOptions().memoryBytes(Long.parseLong(args[1])).whenFull(WhenFull.DROP));
      Device tor = agent.device("tor-1");
      say("open"); hear();
      for (int i = 0; i < 2000; i++) tor.insert(Tuple.of("counter", Map.of(), Map.of("n", i)), Source.CLOCK);
      Tuple route = Tuple.of("static_route", Map.of("dst", "10.3.135.0/24"), Map.of());
      Tuple same = Tuple.of("static_route", Map.of("dst", new Value.Text("10.3.135.0/24")), Map.of());
      tor.insert(route, Source.CLOCK);
      tor.delete(same, Source.CLOCK);
      tor.insert(route, Source.CLOCK);
      say(agent.stats().droppedRecords()); hear();
      say(agent.flush(Duration.ofSeconds(60))); hear();""").start(
        cluster.behind(cable), 64 << (20 if CONTROL else 10)
    )
    agent.hear()
    cable.cut()
    agent.tell()
    dropped = int(agent.hear())
    need(CONTROL or dropped > 3, "nothing was dropped")
    cable.mend()
    agent.tell()
    need(agent.hear() == "true", "flush")
    time.sleep(6)
    listing = cluster.get("/v1/tuples", device="tor-1", relation="static_route")[1]
    print(
        [
            (line["seq"], line["op"], line["key"])
            for line in cluster.export("tor-1")
            if line.get("relation") == "static_route"
        ]
    )
    return listing["complete"] and len(listing["records"]) != 1, (
        f"{dropped} changes were dropped; tuples is complete={listing['complete']} with {len(listing['records'])} of 1 live routes"
    )


main(check)
