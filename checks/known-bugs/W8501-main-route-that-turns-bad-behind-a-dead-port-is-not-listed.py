#!/usr/bin/env python3
"""W8501: a complete `incidents` gives one cause for pairs for which `why` names two.

Line 2 takes the spines' ports to racks 16 to 31 down. A minute later line 3 points the spines' main route for
rack 30 at tor-13, which is a loop. --control puts that route in the pinned table, which the list does notice.
"""

import http.client
import json
import time

from moves_lib import CONTROL, Cluster, SetupFailed, iso, run, say, wait_for

NOW = int(time.time())
SPINES, RACKS, streams = ["spine-0", "spine-1"], range(1, 32), {}


def put(device, second, relation, key, value, op="insert", **how):
    lines = streams.setdefault(device, [])
    line = dict(
        device=device, incarnation=1, seq=len(lines) + 1, time=iso(NOW - 600 + second), op=op
    )
    lines.append(
        line | dict(relation=relation, key=key, value=value) | (how or {"source": "inventory"})
    )
    return f"{device}/1/{len(lines)}"


def config(second, number):
    return dict(
        rule="r",
        causes=[
            put(
                "repo",
                second,
                "line",
                {"n": number},
                {},
                source={"file": "net.conf", "line": number},
            )
        ],
    )


def lines_of(causes):
    return sorted(it.get("line") for it in causes)


def main():
    put("inventory", 0, "repository", {"device": "repo"}, {})
    by = config(0, 1)
    for rack in RACKS:
        tor, prefix = f"tor-{rack}", f"10.0.{rack}.0/24"
        put("inventory", 0, "rack", {"rack": rack, "prefix": prefix}, {"switch": tor})
        put(tor, 0, "attached", {"prefix": prefix}, {})
        put(
            tor,
            0,
            "route",
            dict(table="main", dst=prefix, name="l"),
            dict(action="local", via=""),
            "derive",
            **by,
        )
        put(
            tor,
            0,
            "route",
            dict(table="main", dst="10.0.0.0/16", name="u"),
            dict(action="group", via="up"),
            "derive",
            **by,
        )
        for spine in SPINES:
            put(tor, 0, "link", {"peer": spine}, {})
            put(spine, 0, "link", {"peer": tor}, {})
            put(tor, 0, "member", {"group": "up", "next": spine}, {}, "derive", **by)
            put(
                spine,
                0,
                "route",
                dict(table="main", dst=prefix, name="d"),
                dict(action="next", via=tor),
                "derive",
                **by,
            )
    by = config(330, 2)
    for spine in SPINES:
        for rack in range(16, 32):
            put(spine, 330, "port_down", {"peer": f"tor-{rack}"}, {}, "derive", **by)
    by = config(390, 3)
    for spine in SPINES:
        key = dict(table="pinned" if CONTROL else "main", dst="10.0.30.0/24", name="d")
        put(spine, 390, "route", key, dict(action="next", via="tor-13"), "derive", **by)
    body = []
    for device, lines in streams.items():
        body += lines + [dict(device=device, incarnation=1, op="progress", time=iso(NOW))]

    cluster = Cluster("a", jvm="-Xmx600m -XX:TieredStopAtLevel=1")
    wait_for(lambda: cluster.call("a", "/serving")[0] == 200, 90, "the node")
    link = http.client.HTTPSConnection(
        "127.0.0.1", cluster.ports["a"], context=cluster.tls, timeout=60
    )
    link.request("POST", "/v1/records", "\n".join(map(json.dumps, body)).encode())
    if link.getresponse().status != 200:
        raise SetupFailed("the records were refused")
    window = dict(since=iso(NOW - 300), until=iso(NOW - 100))
    _, listed = cluster.call("a", "/v1/incidents", timeout=60, **window)
    rows = [(lines_of(it["causes"]), it["pairs"]) for it in listed["incidents"]]
    both = 0
    for src in RACKS:
        for dst in RACKS:
            if src != dst and 30 in (src, dst):
                _, answer = cluster.call("a", "/v1/why", src=src, dst=dst, **window)
                both += answer["complete"] and lines_of(answer["causes"]) == [2, 3]
    say("complete", listed["complete"], "rows", rows)
    if not both:
        raise SetupFailed("why names both lines for no pair")
    in_list = sum(pairs for causes, pairs in rows if causes == [2, 3])
    return listed[
        "complete"
    ] and in_list < both, f"why names lines 2 and 3 for {both} pairs, and the list for {in_list}"


run(main)
