#!/usr/bin/env python3
# Trigger: an agent spools changes while cut off, and its process is restarted. There is no boot and no suspension.
#   The line comes back congested: 150 ms each way until the next process has been answered, and quick after that.
# Expected (P19, docs/agent.md): the spool's marks are sent, as by 1c5b57d (--old), and its time can be asked about.
# Got: the whole outage is a gap for good, with `flush` true.
# Control: the line is quick at once.
from clients_lib import *

RELEASE = os.environ["FABRICWISE_1C5B57D"] if "--old" in sys.argv else ROOT


def check():
    cluster, cable = Cluster(root=RELEASE), Cable()
    program = Program(
        """
      Agent agent = Agent.connect(Path.of(args[0]), new AgentOptions().spool(Path.of(args[1]), 8 << 20));
      Device config = agent.device("config");
      if (args[2].equals("again")) {
        say("open"); hear();
        say(agent.flush(Duration.ofSeconds(60))); hear();
      }
      config.insert(Tuple.of("deny", Map.of("name", "old"), Map.of()), null);
      say(agent.flush(Duration.ofSeconds(30))); hear();
      for (int i = 0; i < 4; i++) {
        Thread.sleep(1000);
        config.insert(Tuple.of("deny", Map.of("name", "new" + i), Map.of()), null);
      }
      while (agent.stats().memoryBytes() > 0) Thread.sleep(100);
      say("spooled"); hear();""",
        root=RELEASE,
    )
    far, spool = cluster.behind(cable), f"{WORK}/spool"
    first = program.start(far, spool, "first", root=RELEASE)
    need(first.hear() == "true", "flush")
    time.sleep(2)
    cable.cut()
    cut = time.time()
    first.tell()
    first.hear()
    first.kill()
    cable.delay = 0 if CONTROL else 0.15
    cable.mend()
    second = program.start(far, spool, "again", root=RELEASE)
    second.hear()
    cable.delay = 0
    time.sleep(4)
    second.tell()
    need(second.hear() == "true", "the spool was not sent")
    listing = cluster.get("/v1/tuples", device="config", relation="deny", until=stamp(cut + 2.5))[1]
    return not listing[
        "complete"
    ], f"tuples in the outage: complete={listing['complete']}, missing={listing['missing']}"


main(check)
