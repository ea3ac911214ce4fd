#!/usr/bin/env python3
# Trigger: no fault, and true clocks. An entry is derived twice in a second, with other values, and each time cites
#   one key of another device. Two seconds later that key is edited, and the entry stays as it is.
# Expected (P10, P131): the second version's cause is the version that was current at its time, or the answer is incomplete.
# Got: a complete `explain` whose only cause is the edit that was made 2 s after its effect.
# --control: the entry is derived only the second time.
from operator_lib import *

T = time.time() - 600


def line(device, seq, at, value, **more):
    return (
        dict(
            device=device,
            incarnation=1,
            seq=seq,
            time=iso(T + at),
            op="insert",
            relation="entry",
            key={"k": 0},
            value={"n": value},
        )
        | more
    )


def main():
    cluster = Cluster("prod", "a").up()
    cites = dict(
        op="derive", rule="copy", causes=[dict(device="source", relation="entry", key={"k": 0})]
    )
    times = [101] if CONTROL else [100, 101]
    lines = [line("source", 1, 0, 11), line("source", 2, 103, 12)]
    lines += [line("user", seq, at, 500 + at, **cites) for seq, at in enumerate(times, 1)]
    cluster.record(
        lines
        + [
            dict(device=device, incarnation=1, time=iso(), op="progress")
            for device in ("source", "user")
        ]
    )
    root = f"user/1/{len(times)}"
    status, answer = cluster.call("a", "/v1/explain", id=root)
    if status != 200:
        raise SetupFailed(f"{status} {answer}")
    causes = next(vertex["causes"] for vertex in answer["vertices"] if vertex["id"] == root)
    return answer["complete"] and causes != [
        "source/1/1"
    ], f"complete is {answer['complete']}, and the cause of {root} is {causes}"


run(main)
