#!/usr/bin/env python3
# Trigger: one bit flips in `data/revoked.json` of a stopped node. Its own cluster folder and both peers have sound copies.
# Expected (P57, P154; security.md: a starting node learns revocations "from its data folder, its cluster folder and its peers"):
#   the node is mended from those copies. At the least it says which file to put right.
# Got: it stops with status 2, which its service manager does not retry, and its one line names no file.
# --control leaves the bit alone.
from records_lib import *

cluster = Cluster("abc", start=False)
cluster.start(*"abc")
cluster.ready(*"abc", path="/serving")
fw(
    "credential",
    "issue",
    "kim",
    "--role",
    "reader",
    "--out",
    TMP + "/kim",
    "--cluster",
    cluster.folder,
    check=True,
)
fw("credential", "revoke", "kim", "--cluster", cluster.folder, check=True)
path = cluster.data("c") + "/revoked.json"
wait_for(lambda: os.path.exists(path), 20, "the revocation")
cluster.stop("c")
stored = bytearray(open(path, "rb").read())
stored[0] ^= 0 if CONTROL else 1
with open(path, "r+b") as file:
    file.write(stored)
before = len(cluster.log("c"))
cluster.start("c")
wait_for(
    lambda: cluster.process["c"].poll() is not None or cluster.call("c", "/serving")[0] == 200,
    120,
    "the start",
)
status, said = cluster.process["c"].poll(), " ".join(cluster.log("c")[before:].split())
if status is not None and "revoked.json" not in said:
    finish(1, f"BUG: the node stops with status {status}, and names no file: {said[-300:]}")
finish(0, "ok: the node serves" if status is None else "ok: the node names the file")
