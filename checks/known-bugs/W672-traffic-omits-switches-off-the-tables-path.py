#!/usr/bin/env python3
# Trigger: tor-1 records a deny, but its hardware does not apply it: tor-2 goes on counting every packet as delivered.
# Expected (P68: complete `traffic` has exactly the packets that the devices counted): sent 100, delivered 100.
# Got: `traffic` is complete with sent 100 and delivered 0, while `packets` lists the 100 as delivered. Counts are read only
#   from the switches that the tables lead to, not even from the destination's.
# Control: no deny is recorded.
from clients_lib import *


def check():
    cluster = Cluster()
    agent = Program("""
      Agent agent = Agent.connect(Path.of(args[0]), new AgentOptions());
      Device inventory = agent.device("inventory"), from = agent.device("tor-1"), to = agent.device("tor-2");
      for (int i = 1; i <= 2; i++)
        inventory.insert(Tuple.of("rack", Map.of("rack", i, "prefix", "10.0." + i + ".0/24"),
            Map.of("switch", "tor-" + i)), Source.INVENTORY);
      for (int i = 1; i <= 2; i++) {
        Device tor = agent.device("tor-" + i);
        String own = "10.0." + i + ".0/24", other = "10.0." + (3 - i) + ".0/24", peer = "tor-" + (3 - i);
        tor.insert(Tuple.of("attached", Map.of("prefix", own), Map.of()), Source.INVENTORY);
        tor.insert(Tuple.of("link", Map.of("peer", peer), Map.of()), Source.INVENTORY);
        tor.insert(Tuple.of("route", Map.of("table", "main", "dst", own, "name", "static"), Map.of("action", "local", "via", "")), Source.INVENTORY);
        tor.insert(Tuple.of("route", Map.of("table", "main", "dst", other, "name", "static"), Map.of("action", "next", "via", peer)), Source.INVENTORY);
      }
      RecordId way = to.template(Tuple.of("hop", Map.of(), Map.of("outcome", "delivered")), List.of());
      Flow flow = new Flow(new RackPair(1, 2), new Header(Prefix.parse("10.0.1.1/32"), Prefix.parse("10.0.2.1/32"), 6, 999, 443),
          List.of(new Hop(way, List.of())), Outcome.DELIVERED);
      Device config = agent.device("config");
      for (int round = 0; round < 2; round++) {
        Thread.sleep(3000);
        say(agent.now());
        for (int i = 0; i < 100; i++) {
          long now = agent.now();
          from.sent(now, flow.pair(), 1);
          to.ended(now, flow, new Train().add(now, 1500, i));
          Thread.sleep(30);
        }
        Thread.sleep(3000);
        if (round == 0 && args[1].equals("deny")) {
          RecordId line = config.insert(Tuple.of("block", Map.of("name", "old"), Map.of()), new Source.Line("acl.conf", 12, "", "", ""));
          from.derive(Tuple.of("acl", Map.of("name", "old", "priority", 10, "src", "0.0.0.0/0", "dst", "10.0.2.0/24", "port", 0),
              Map.of("action", "deny")), "place", List.of(line));
        }
        if (round == 0) Thread.sleep(12000);
      }
      say(agent.flush(Duration.ofSeconds(30)) + " " + agent.now()); hear();""").start(
        cluster.folder, "none" if CONTROL else "deny"
    )
    agent.hear()
    began = int(agent.hear()) / 1e6
    flushed, ended = agent.hear().split()
    need(flushed == "true", "flush")
    time.sleep(4)
    question = dict(src=1, dst=2, since=stamp(began - 1), until=stamp(int(ended) / 1e6 - 2))
    traffic, packets, why = (
        cluster.get("/v1/" + what, **question)[1] for what in ("traffic", "packets", "why")
    )
    print(
        "why:",
        {part: why[part] for part in ("verdict", "complete", "missing", "loss")},
        why["context"]["traffic"],
    )
    sent, delivered = (
        sum(span[part] for span in traffic["spans"]) for part in ("sent", "delivered")
    )
    listed = sum(packet["outcome"] == "delivered" for packet in packets["packets"])
    return traffic["complete"] and (sent, delivered) != (100, 100), (
        f"100 were counted as delivered; traffic has complete={traffic['complete']}, sent {sent}, delivered {delivered};"
        f" packets has complete={packets['complete']} and lists {listed} as delivered"
    )


main(check)
