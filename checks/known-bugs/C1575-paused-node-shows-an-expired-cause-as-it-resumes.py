#!/usr/bin/env python3
# Trigger: one node is paused during a sweep. A new record cites one that the sweep took. Questions wait in the node's sockets.
# Expected (P148; storage.md, The sweep): `expired` as on its peers, 503, or the header `fabricwise-cut-off`.
# Got: as it resumes, before any reply to a ping, it gives a complete `explain` with the expired record.
# --control: the questions are sent a second after it has resumed.
from operator_lib import *

# A short stay stands for the thirty days.
SETTINGS = "changes.age = 5d\ncounts.age = 5d\npackets.age = 5d\nmin_stay = 2s\n"
OLD = time.time() - 20 * 86400


def line(device, seq, at, **more):
    return (
        dict(
            device=device,
            incarnation=1,
            seq=seq,
            time=iso(at),
            op="insert",
            relation="r",
            key={},
            value={"n": seq},
        )
        | more
    )


def post(cluster, name, lines):
    body = "\n".join(map(json.dumps, lines)).encode()
    wait_for(lambda: cluster.call(name, "/v1/records", body)[0] == 200, 30, "an acknowledgement")


def pause(cluster, node, device):
    """How many replies show the expired record: asked for by its id, and as a cause."""
    peers, gone = [name for name in "abc" if name != node], f"{device}/1/2"

    def has_expired(name):
        return cluster.call(name, "/v1/explain", id=gone)[1].get("missing") == [
            {"device": device, "reason": "expired"}
        ]

    post(cluster, peers[0], [line(device, seq, OLD + seq / 100) for seq in range(1, 6)])
    time.sleep(1)
    links = [
        http.client.HTTPSConnection(
            "127.0.0.1", cluster.ports[node], context=cluster.tls, timeout=30
        )
        for _ in range(8)
    ]
    for link in links:
        link.request("GET", f"/v1/explain?id={gone}")
        if not json.load(link.getresponse()).get("complete"):
            raise SetupFailed("the record is not there before the pause")
    cluster.send(node, signal.SIGSTOP)
    post(cluster, peers[0], [dict(device=device, incarnation=1, time=iso(), op="progress")])
    wait_for(lambda: all(map(has_expired, peers)), 40, "a sweep")
    post(
        cluster,
        peers[0],
        [line(f"citer-{device}", 1, time.time(), op="derive", rule="x", causes=[gone])],
    )
    time.sleep(2)
    if CONTROL:
        cluster.send(node, signal.SIGCONT)
        time.sleep(1)
    for number, link in enumerate(links):
        link.request("GET", "/v1/explain?id=" + (f"citer-{device}/1/1" if number % 2 else gone))
    cluster.send(node, signal.SIGCONT)
    shown, statuses = [0, 0], []
    for number, link in enumerate(links):
        reply = link.getresponse()
        ids = [vertex["id"] for vertex in json.load(reply).get("vertices", [])]
        statuses.append(reply.status)
        shown[number % 2] += gone in ids and reply.getheader("fabricwise-cut-off") is None
    wait_for(lambda: has_expired(node), 30, "the node to say `expired`")
    say(node, statuses, shown)
    cluster.ready()
    return shown


def main():
    cluster = Cluster("prod", settings=SETTINGS).up().ready()
    by_id, as_cause = map(
        sum,
        zip(*(pause(cluster, node, f"dev-{n}") for n, node in enumerate("abcabc")), strict=True),
    )
    return (
        by_id + as_cause > 0,
        f"the expired record was shown in {by_id} of 24 replies about it, and in {as_cause} of 24 as a cause",
    )


run(main)
