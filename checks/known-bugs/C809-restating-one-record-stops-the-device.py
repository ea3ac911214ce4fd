#!/usr/bin/env python3
# Trigger: under WhenFull.DROP with full memory, an app with a name of 70 characters derives an aggregate that cites 4,000 tuples by key. It then records a route.
#   The cable is mended.
# Expected (P110, P66): a call throws for whatever cannot be saved, and all that was taken is restated.
# Got: each key becomes the gap's id after the size was checked. Restating throws, the device stops for good, and the route is never restated.
# Control: the same calls, with room in memory.
from clients_lib import *

DEVICE = "app-routing.controller-2.control-plane.frankfurt-1.network.example.com"


def check():
    cluster, cable = Cluster(), Cable()
    agent = Program("""
      Agent agent = Agent.connect(Path.of(args[0]), new AgentOptions().memoryBytes(Long.parseLong(args[1])).whenFull(WhenFull.DROP));
      Device app = agent.device(args[2]);
      say("open"); hear();
      for (int i = 0; i < 20_000; i++) app.insert(Tuple.of("counter", Map.of(), Map.of("n", i)), Source.CLOCK);
      List<Cause> causes = new ArrayList<>();
      for (int i = 0; i < 4000; i++) causes.add(new Cause.ByKey("tor-" + i, Tuple.of("up", Map.of(), Map.of()).key()));
      try { app.derive(Tuple.of("switches_up", Map.of(), Map.of("n", 4000)), "count", causes); } catch (BadInputException tooLarge) {}
      app.insert(Tuple.of("static_route", Map.of("dst", "10.3.135.0/24"), Map.of()), Source.CLOCK);
      say(agent.stats().droppedRecords()); hear();
      say(agent.flush(Duration.ofSeconds(30)) + " " + app.isStopped()); hear();""").start(
        cluster.behind(cable), (64 if CONTROL else 1) << 20, DEVICE
    )
    agent.hear()
    cable.cut()
    agent.tell()
    need(int(agent.hear()) > 2 or CONTROL, "nothing was dropped")
    cable.mend()
    agent.tell()
    flushed, stopped = agent.hear().split()
    print(agent.log()[:400])
    saved = any(line.get("relation") == "static_route" for line in cluster.export(DEVICE))
    return (
        stopped == "true" or not saved,
        f"flush {flushed}; device stopped: {stopped}; route saved: {saved}",
    )


main(check)
