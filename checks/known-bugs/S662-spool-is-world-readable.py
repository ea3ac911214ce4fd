#!/usr/bin/env python3
# Trigger: the spool's folder already exists with the usual mode 755 (mkdir, a volume, systemd's StateDirectory).
#   The agent is cut off and spools config lines.
# Expected (security.md, Files: "readable by their owner only, as are spools"; P79): no other user can read them.
# Got: the files have mode 644 in a folder of mode 755, with the lines' text in the clear.
# Control: the agent makes the folder itself.
import glob
import os

from clients_lib import *


def check():
    os.umask(0o022)
    cluster, cable, spool = Cluster(), Cable(), f"{WORK}/spool"
    if not CONTROL:
        os.mkdir(spool)
    agent = Program("""
      Agent agent = Agent.connect(Path.of(args[0]), new AgentOptions().spool(Path.of(args[1]), 8 << 20));
      Device config = agent.device("config");
      say("open"); hear();
      config.insert(Tuple.of("deny", Map.of("n", 1), Map.of()), new Source.Line("acl.conf", 1, "", "", "private line"));
      while (agent.stats().spoolBytes() == 0) Thread.sleep(100);
      say("spooled"); hear();""").start(cluster.behind(cable), spool)
    agent.hear()
    cable.cut()
    agent.tell()
    agent.hear()
    agent.kill()
    holders = [
        file
        for file in glob.glob(f"{spool}/**", recursive=True)
        if os.path.isfile(file) and os.path.basename(file) != "lock" and os.path.getsize(file)
    ]
    need(holders, "nothing was spooled")

    def mode(path):
        return os.stat(path).st_mode & 0o777

    exposed = [
        file
        for file in holders
        if mode(file) & 0o044 and mode(os.path.dirname(file)) & 0o011 and mode(spool) & 0o011
    ]
    return bool(exposed), (
        f"the folder has mode {mode(spool):o} and {os.path.basename(holders[0])} has {mode(holders[0]):o};"
        f" text in the clear: {b'private line' in open(holders[0], 'rb').read()}"
    )


main(check)
