#!/usr/bin/env python3
# Trigger: a switch counts 1,000 sent packets, flush returns true, and the process is killed.
# Expected (P61: flush is true only if all that was recorded before it is saved): the cluster has those counts.
# Got: flush does not write the intervals of counts that are still open, nor wait for them. They are gone.
# Control: the process lives on for 2 s after the flush.
import time

from clients_lib import *


def check():
    cluster = Cluster()
    agent = Program("""
      Agent agent = Agent.connect(Path.of(args[0]), new AgentOptions());
      Device inventory = agent.device("inventory"), tor = agent.device("tor-1");
      agent.device("tor-2");
      for (int i = 1; i <= 2; i++)
        inventory.insert(Tuple.of("rack", Map.of("rack", i, "prefix", "10.0." + i + ".0/24"),
            Map.of("switch", "tor-" + i)), Source.INVENTORY);
      Thread.sleep(1000);
      tor.sent(agent.now(), new RackPair(1, 2), 7);
      Thread.sleep(2500);
      while (agent.now() % 1_000_000 > 100_000) Thread.sleep(5);
      tor.sent(agent.now(), new RackPair(1, 2), 1000);
      say(agent.flush(Duration.ofSeconds(30))); hear();""").start(cluster.folder)
    flushed = agent.hear()
    time.sleep(2 if CONTROL else 0)
    agent.kill()
    time.sleep(6)
    traffic = cluster.get("/v1/traffic", src=1, dst=2, since="1m")[1]
    sent = sum(span["sent"] for span in traffic["spans"])
    blocks = sum(
        stream["length"]
        for stream in cluster.get("/v1/backup/streams", device="tor-1")[1]["streams"]
        if stream["kind"].lower() == "counts"
    )
    return flushed == "true" and sent < 1007 and blocks < 2, (
        f"flush was {flushed}; the cluster has {sent} of 1007 counted packets, in {blocks} blocks (traffic: complete={traffic['complete']})"
    )


main(check)
