#!/usr/bin/env python3
# Trigger: a running agent's way to the recorders becomes 300 ms longer (there and back), and stays so, as after a
#   failover to a backup line. It has 32 switches with 7,000 packets a second each. The rate of the line is not limited, and the recorders are idle.
# Expected (P62, P97, P108): the agent goes on, and saves every packet, as one that starts on that line does.
# Got: it takes the longer round trip for overload, for as long as it runs. It sheds most packets, in gaps
#   whose reason is "the recorders were overloaded".
# Control: the way is as long from the start.
import time

from clients_lib import *

ONE_WAY = 0.150


def check():
    cluster, cable = Cluster(3), Cable(ONE_WAY if CONTROL else 0)
    program = Program("""
      Agent agent = Agent.connect(Path.of(args[0]), new AgentOptions());
      List<String> names = new ArrayList<>();
      for (int i = 0; i < 32; i++) names.add("tor-" + i);
      List<Device> switches = new ArrayList<>(agent.devices(names).values());
      List<Flow> flows = new ArrayList<>();
      for (Device tor : switches) {
        RecordId way = tor.template(Tuple.of("hop", Map.of(), Map.of("outcome", "delivered")), List.of());
        flows.add(new Flow(new RackPair(100, flows.size()),
            new Header(Prefix.parse("10.0.100.1/32"), Prefix.parse("10.0." + flows.size() + ".1/32"), 6, 999, 443),
            List.of(new Hop(way, List.of())), Outcome.DELIVERED));
      }
      Thread plane = new Thread(() -> {
        Random random = new Random(1);
        Train train = new Train();
        while (true) {
          for (int i = 0; i < switches.size(); i++) {
            long sentAt = agent.now() - 20_000, time = sentAt;
            train.clear();
            for (int n = 0; n < 140; n++) train.add(time += random.nextInt(200), 64 + random.nextInt(1400), n);
            switches.get(i).sent(sentAt, flows.get(i).pair(), train.size());
            switches.get(i).ended(sentAt, flows.get(i), train);
          }
          java.util.concurrent.locks.LockSupport.parkNanos(20_000_000);
        }
      });
      plane.setDaemon(true);
      plane.start();
      say("running");
      while (hear() != null) {
        AgentStats now = agent.stats();
        say(now.offeredPackets() + " " + now.acknowledgedPackets() + " " + now.droppedPackets());
      }""")
    agent = program.start(cluster.behind(cable))
    agent.hear()

    def watch(seconds):
        for _ in range(seconds // 10):
            carried = cable.carried
            time.sleep(10)
            agent.tell()
            offered, saved, dropped = map(int, agent.hear().split())
            print(
                f"round trip +{2000 * cable.delay:.0f} ms: {offered} packets offered, {saved} saved, {dropped} dropped;"
                f" the line carries {(cable.carried - carried) // 10000} kB/s",
                flush=True,
            )
        return offered, dropped

    before, dropped = watch(10)
    need(dropped == 0, "packets were dropped before the change")
    cable.delay = ONE_WAY
    offered, dropped = watch(70)
    print("nodes:", cluster.get("/v1/status")[1]["nodes"])
    gaps = {
        (line["value"]["stream"], line["value"]["reason"])
        for line in cluster.export("tor-0")
        if line["op"] == "gap"
    }
    return dropped > 0 or bool(
        gaps
    ), f"{dropped} of {offered - before} packets were shed in 70 s; gaps: {sorted(gaps)}"


main(check)
