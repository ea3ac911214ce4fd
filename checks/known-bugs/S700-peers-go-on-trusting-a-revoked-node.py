#!/usr/bin/env python3
# Trigger: `credential revoke c --force`, the manual's step for a stolen key, while c goes on running.
# Expected: c is cut off: its connections close within a second, and it learns nothing more (P44; docs/security.md).
# Got: only the connections that c made are closed. Those that its peers made to it stay open and in use: they go on reading its
#   feed of forwarding tables, and exchanging revocations with it. A revocation made 10 s later reaches c's disk.
# --control: c is restarted after the revocation, so that no earlier connection is left.
from operator_lib import *


def callers_of(port):
    """The local ports of the established connections to a port."""
    found = set()
    for table in ("/proc/net/tcp", "/proc/net/tcp6"):
        for row in map(str.split, list(open(table))[1:] if os.path.exists(table) else []):
            if row[3] == "01" and int(row[2].split(":")[1], 16) == port:
                found.add(int(row[1].split(":")[1], 16))
    return found


def main():
    cluster = Cluster("prod").up()
    cluster.fw("record", "example/records.jsonl")
    cluster.fw("credential", "issue", "visitor", "--role", "reader", "--out", WORK + "/visitor")
    time.sleep(8)
    before = callers_of(cluster.ports["c"])
    cluster.fw("credential", "revoke", "c", "--force")
    if CONTROL:
        cluster.stop("c")
        cluster.start("c")
    time.sleep(10)
    kept = before & callers_of(cluster.ports["c"])
    serial = json.loads(cluster.fw("credential", "revoke", "visitor", "--json")[1])["revoked"][0]
    known = cluster.data("c") + "/revoked.json"
    told = bool(wait_for(lambda: os.path.exists(known) and serial in open(known).read(), 10))
    return (
        bool(kept) or told,
        "10 s after c was revoked, %d of its peers' %d connections to it were still open; it %s of a later revocation"
        % (len(kept), len(before), "was told" if told else "was not told"),
    )


run(main)
