#!/usr/bin/env python3
# Trigger: three nodes use up `changes.budget` (4 MiB) on disks that still have over 600 MiB free. Then nearly all the changes expire
#   and are swept. There is no fault.
# Expected (P69, P31; storage.md: giving space back "needs as much free disk as the blocks that stay"): changes are taken again.
# Got: the space is never given back, and the cluster refuses every change for good, even once the disks have been grown.
# --control: the disks have 1,500 MiB.
from disks_lib import *

cluster, feed = (
    Cluster("abc", settings={"changes.budget": "4MiB", "min_stay": "0s"}, age="50s", start=False),
    Feed(),
)
disks = {node: mount(f"{TMP}/disk-{node}", 1500 if CONTROL else 740) for node in "abc"}
for node in "abc":
    cluster.configure(node, {"data_dir": disks[node]})
cluster.start(*"abc")
cluster.ready(*"abc", path="/serving")


def stored():
    return {
        node: round(metric(cluster, node, "store_bytes", '"changes"') / 2**20, 1) for node in "abc"
    }


dated = now()  # all expire in one sweep; after several, RocksDB may happen to compact by itself
for batch in range(400):  # noqa: B007
    for _ in range(256):
        feed.put(dated, "app", "table", {"name": "t"}, {"digest": os.urandom(1000).hex()})
    status, reply = cluster.post("a", feed.take(), timeout=10)
    if (
        status != 200
        and sum(metric(cluster, node, "store_refusing", '"changes"') for node in "abc") > 1
    ):
        break
    assert status == 200, reply
else:
    raise RuntimeError("the budget was not used up")
print(
    f"{batch * 256} versions of one key were taken; MiB of changes: {stored()}; {free_mib(disks['a'])} MiB free"
)


def kept(node):
    return sum(line["op"] == "insert" for line in cluster.export(node, "app")[0])


time.sleep(max(0, 50 - (now() - dated) / 10**6))
wait_for(lambda: time.sleep(3) or all(kept(node) < 600 for node in "abc"), 90, "the sweep")
print("versions that stay after the sweep:", {node: kept(node) for node in "abc"})
feed.put(now(), "other", "table", {"name": "t"}, {})
probe = feed.take()


def taken():
    return cluster.post("a", probe, timeout=5)[0] == 200


if wait_for(taken, 45):
    finish(0, f"ok: the sweep made room; MiB of changes: {stored()}")
free = free_mib(disks["a"])
for disk in disks.values():
    resize(disk, 4000)
later = "taken" if wait_for(taken, 30) else "still refused 30 s"
finish(
    1,
    f"BUG: 45 s after the sweep, with {free} MiB free, changes are refused; they are {later} after the disks grew to 4,000 MiB; MiB of changes: {stored()}",
)
