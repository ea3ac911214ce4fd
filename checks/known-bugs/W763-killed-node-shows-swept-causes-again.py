#!/usr/bin/env python3
# Trigger: a sweep ends on all three nodes. One is killed a moment later, and started again with its own disk. A new record cites a
#   swept one. (With the default ages the moment lasts up to 10 minutes on a quiet node.)
# Expected (P148, P20, P90; storage.md: "a citation either keeps its cause or never shows it, except on a node that was away for this
#   step"): the cause is `expired` on every node and at every time.
# Got: the sweep was not saved. The restarted node goes on showing the cause in a complete answer, while the others say `expired`.
# --control: the node is stopped with SIGTERM.
from records_lib import *

cluster, feed, old = Cluster("abc", age="80s", start=False), Feed(), now() - 1800 * 10**6
cluster.start(*"abc")
cluster.ready(*"abc", path="/serving")
DEVICES = ["leaf-1", "leaf-2", "leaf-3"]
for device in DEVICES:  # each becomes due in a sweep of its own
    for version in range(600):
        feed.put(old + version, device, "weight", {"port": 1}, {"weight": version})
    feed.progress(now(), device)
    cluster.record("a", feed.take())
    time.sleep(33 if device != DEVICES[-1] else 0)
for device in DEVICES:
    wait_for(lambda: all(cluster.export(node, device)[1] for node in "abc"), 120, "a sweep")
    time.sleep(1)
    (cluster.stop if CONTROL else cluster.kill)("c")
    citing = feed.put(
        now(), "app", "plan", {"of": device}, {}, op="derive", rule="r", causes=[device + "/1/7"]
    )
    feed.progress(now(), "app")
    cluster.record("a", feed.take())
    assert not cluster.ask("a", "explain", id=citing)["complete"]
    cluster.start("c")
    cluster.ready("c", path="/serving")
    time.sleep(15)
    shown = {node: cluster.ask(node, "explain", id=citing)["complete"] for node in "abc"}
    if len(set(shown.values())) > 1:
        cluster.stop("c")
        cluster.start("c")
        cluster.ready("c", path="/serving")
        gone = wait_for(lambda: not cluster.ask("c", "explain", id=citing)["complete"], 25)
        finish(
            1,
            f"BUG: 15 s after the restart, `explain {citing}` is complete on {shown}; after a clean restart the cause {'is gone from' if gone else 'is still on'} c",
        )
finish(0, "ok: every node says that the causes have expired")
