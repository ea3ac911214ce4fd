#!/usr/bin/env python3
# Trigger: the device's temporary folder is full when it reports its first packet. Space is then freed.
# Expected (P62: an agent goes on by itself after a passing fault): later packets are recorded.
# Got: every later `ended` throws NoClassDefFoundError until the process is restarted, because zstd-jni unpacks its
#   library in a class initialiser, which runs once. `sent` goes on, so `traffic` is complete with nothing delivered.
# Control: the space is freed before the first packet.
# It needs root, for a small file system in a mount namespace of its own.
import os
import sys

if "INSIDE" not in os.environ:
    os.execvpe(
        "unshare", ["unshare", "-m", sys.executable, *sys.argv], dict(os.environ, INSIDE="1")
    )
import clients_lib
from clients_lib import *


def check():
    cluster, small = Cluster(), f"{WORK}/small"
    program = Program("""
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
      say("open");
      for (String calls; (calls = hear()) != null; ) {
        int failed = 0;
        Throwable last = null;
        for (int i = 0; i < Integer.parseInt(calls); i++) {
          long now = agent.now();
          from.sent(now, flow.pair(), 1);
          try { to.ended(now, flow, new Train().add(now, 1500, i)); } catch (Throwable e) { failed++; last = e; }
          Thread.sleep(50);
        }
        say(failed + " " + String.valueOf(last).lines().findFirst().get() + "; flush is " + agent.flush(Duration.ofSeconds(20)));
      }""")
    os.mkdir(small)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=16m", "none", small], check=True)
    try:
        clients_lib.ENV["JAVA_TOOL_OPTIONS"] = f"-Djava.io.tmpdir={small}"
        agent = program.start(cluster.folder)
        del clients_lib.ENV["JAVA_TOOL_OPTIONS"]
        agent.hear()
        subprocess.run(["dd", "if=/dev/zero", f"of={small}/filler", "bs=64k"], capture_output=True)
        if not CONTROL:
            agent.tell("1")
            print("while it is full, failed calls:", agent.hear())
        os.remove(f"{small}/filler")
        time.sleep(4)
        agent.tell("100")
        failed, how = agent.hear().split(" ", 1)
        time.sleep(3)
        traffic = cluster.get("/v1/traffic", src=1, dst=2, since="10s")[1]
    finally:
        subprocess.run(["umount", "-l", small])
    sent, delivered = (
        sum(span[part] for span in traffic["spans"]) for part in ("sent", "delivered")
    )
    return failed != "0", (
        f"with space again, {failed} of 100 calls failed ({how});"
        f" traffic has complete={traffic['complete']}, sent {sent}, delivered {delivered}"
    )


main(check)
