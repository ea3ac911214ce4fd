#!/usr/bin/env python3
# Trigger: a program with 1 GiB of heap gives its agent 32 MiB, under WhenFull.DROP. While it is cut off it records 60,000 tuples of 30 kB, each under its own key,
#   and keeps none itself.
# Expected (P66, P18): changes are dropped and restated, or the device loses track; the program goes on.
# Got: the agent keeps every dropped record whole, charged 512 bytes each, and the program gets OutOfMemoryError.
# Control: the same records go round 1,000 keys.
from clients_lib import *


def check():
    cluster, cable = Cluster(), Cable()
    agent = Program(
        """
      Agent agent = Agent.connect(Path.of(args[0]), new AgentOptions().memoryBytes(32 << 20).whenFull(WhenFull.DROP));
      Device app = agent.device("app");
      say("open"); hear();
      int i = 0;
      try {
        for (; i < 60_000; i++) app.insert(Tuple.of("rendered", Map.of("k", i % Integer.parseInt(args[1])), Map.of("text", i + "x".repeat(30_000))), Source.CLOCK);
        say("alive after " + i + " records; lost track: " + app.hasLostTrack());
      } catch (OutOfMemoryError error) {
        spare = null;
        say("OutOfMemoryError after " + i + " records, while the agent says that it holds " + (agent.stats().memoryBytes() >> 20) + " MiB");
      }
      hear();""",
        "static byte[] spare = new byte[20 << 20];",
    ).start(cluster.behind(cable), 1000 if CONTROL else 60000)
    agent.hear()
    cable.cut()
    agent.tell()
    result = agent.hear()
    return not result.startswith("alive"), result


main(check)
