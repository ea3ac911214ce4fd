#!/usr/bin/env python3
# Trigger: a restored cluster. One bit flips in `data/restored.json` of one stopped node, in a digit, so the file is still JSON.
#   A JSON writer, whose last records the backup lacks, then simply carries on.
# Expected (P57, P94, P151): the damage changes nothing. Every node refuses the line, and a list of that time stays incomplete.
# Got: the file has no checksum and is never compared with the peers'. That node lets the line vouch for the lost records, and from
#   then on every node gives a complete list without them.
# --control leaves the bit alone.
from records_lib import *

source, feed, start = Cluster("a", "source", start=False), Feed(), now() - 600 * 10**6
source.start("a")
source.ready("a", path="/serving")
start += 1 - start % 2
feed.put(start, "app", "limit", {"name": "first"}, {})
feed.progress(start + 10**6)
source.record("a", feed.take())
fw("backup", TMP + "/backup", "--cluster", source.folder, check=True)
feed.put(start + 60 * 10**6, "app", "limit", {"name": "after-the-backup"}, {})
source.record("a", feed.take())
source.kill("a")

cluster = Cluster("abc", start=False)
for node in "abc":
    fw("restore", TMP + "/backup", "--cluster", cluster.host(node), check=True)
cluster.start(*"abc")
cluster.ready(*"abc", path="/serving")
cluster.stop("c")
path = cluster.data("c") + "/restored.json"
stored = bytearray(open(path, "rb").read())
mark = str(start + 10**6).encode()
stored[stored.index(mark) + len(mark) - 1] ^= 0 if CONTROL else 1
with open(path, "r+b") as file:
    file.write(stored)
cluster.start("c")
wait_for(
    lambda: cluster.process["c"].poll() is not None or cluster.call("c", "/ready")[0] == 200,
    120,
    "the start",
)
if cluster.process["c"].poll() is not None:
    finish(0, "ok: the node saw the damage")
feed.progress(start + 120 * 10**6)
line = feed.take()
replies = {node: cluster.post(node, line)[0] for node in "abc"}
lists = {
    node: cluster.ask(node, "tuples", device="app", relation="limit", until=iso(start + 90 * 10**6))
    for node in "abc"
}
wrong = [
    node
    for node in lists
    if lists[node]["complete"] and "after-the-backup" not in json.dumps(lists[node])
]
if wrong:
    finish(
        1,
        f"BUG: the progress line got {replies}, and {wrong} now give a complete list without the lost record",
    )
finish(0, f"ok: the progress line got {replies}, and every list is incomplete")
