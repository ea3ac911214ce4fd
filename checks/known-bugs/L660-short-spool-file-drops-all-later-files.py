#!/usr/bin/env python3
# Trigger: an agent spools 20,000 changes while it is cut off, and is killed. One file in the middle of
#   the spool loses its second half, as after a repair of the file system or an interrupted copy.
# Expected (P111, P19): the damage costs only the runs that it touches. All in the later files is saved.
# Got: the next process drops every later record, though their files are sound, and deletes those files.
# Control: the same bytes are overwritten with zeros, so the file keeps its length.
import glob
import os

from clients_lib import *

RECORDS = 20000


def check():
    cluster, cable, spool = Cluster(), Cable(), f"{WORK}/spool"
    program = Program(
        """
      Agent agent = Agent.connect(Path.of(args[0]), new AgentOptions().spool(Path.of(args[1]), 8 << 20));
      if (args[2].equals("send")) {
        say(agent.flush(Duration.ofSeconds(60)) + " " + agent.flush(Duration.ofSeconds(30)));
        agent.close();
        return;
      }
      Device config = agent.device("config");
      agent.flush(Duration.ofSeconds(30));
      say("open"); hear();
      for (int i = 1; i <= %d; i++)
        config.insert(Tuple.of("deny", Map.of("n", i), Map.of("dst", "10.3.135.0/24")),
            new Source.Line("acl.conf", i, "r7", "ops", "deny from any to 10.3.135.0/24 number " + i));
      while (agent.stats().memoryBytes() > 0) Thread.sleep(100);
      say("spooled"); hear();"""
        % RECORDS
    )
    first = program.start(cluster.behind(cable), spool, "write")
    first.hear()
    cable.cut()
    first.tell()
    first.hear()
    first.kill()

    files = sorted(glob.glob(f"{spool}/*.spool*"))
    need(len(files) >= 4, f"the spool has only {len(files)} files")
    size, total = os.path.getsize(files[1]), sum(map(os.path.getsize, files))
    os.truncate(files[1], size // 2)
    if CONTROL:
        os.truncate(files[1], size)
    touched = RECORDS * (size - size // 2) // total

    second = program.start(cluster.folder, spool, "send")
    print("the next process's two flushes:", second.hear())
    second.process.wait()
    print(second.log()[-700:])
    saved = {line["key"]["n"] for line in cluster.export("config") if line["op"] == "insert"}
    left = len(glob.glob(f"{spool}/*.spool*"))
    return RECORDS not in saved or RECORDS - len(saved) > touched + 300, (
        f"the damage touched about {touched} records in file 2 of {len(files)}; {RECORDS - len(saved)} of {RECORDS}"
        f" are lost, the last saved is {max(saved, default=0)}, and {left} spool files are left"
    )


main(check)
