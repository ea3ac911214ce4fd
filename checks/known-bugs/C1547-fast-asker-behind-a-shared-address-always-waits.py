#!/usr/bin/env python3
# Trigger: two askers reach a healthy node from one address, as through NAT or a tunnel. One's clock is 10 s fast. They ask in turn.
# Expected (P29): only the fast one's first question waits.
# Got: each of its questions waits 4 s, since each of the other's makes the node forget the lead.
# --control: the other asker is left out. --root DIR: use that build.
from operator_lib import *

NEW = sys.argv[sys.argv.index("--root") + 1] if "--root" in sys.argv else ROOT


def wait_of(cluster, lead):
    link = http.client.HTTPSConnection(
        "127.0.0.1", cluster.ports["a"], context=cluster.tls, timeout=30
    )
    link.connect()
    began = time.time()
    link.request(
        "GET", "/v1/status", headers={"fabricwise-clock-ms": str(int((began + lead) * 1000))}
    )
    if link.getresponse().status != 200:
        raise SetupFailed("no answer")
    return round(time.time() - began, 1)


def main():
    cluster = Cluster("cluster", "a", root=NEW).up().ready()
    waits = []
    for _ in range(5):
        waits.append(wait_of(cluster, 10))
        if not CONTROL:
            wait_of(cluster, 0)
    return min(waits[1:]) > 3, f"the fast asker waited {waits} s"


run(main)
