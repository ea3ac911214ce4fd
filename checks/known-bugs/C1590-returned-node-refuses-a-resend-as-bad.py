#!/usr/bin/env python3
# Trigger: c is killed in the middle of an incarnation. That goes on, ends, expires, and is freed on a and b. c returns with its
#   own disk and catches up. The acknowledged file is sent again, through c.
# Expected (P4, P16; docs/storage.md: "Its lines can be sent again"): acknowledged, as it is through a and b.
# Got: refused as bad, "seq has a hole: the next record of repo/3 must be seq 1", until c has kept its part for `min_stay`.
# --control: c is killed after the incarnation's last record.
from operator_lib import *

# A short stay stands for the thirty days. Nothing is swept until the device has a mark.
SETTINGS = "changes.age = 5d\ncounts.age = 5d\npackets.age = 5d\nmin_stay = 30s\n"
OLD = time.time() - 20 * 86400


def line(incarnation, seq=1):
    at = iso(OLD + incarnation + seq / 10)
    return dict(
        device="repo",
        incarnation=incarnation,
        seq=seq,
        time=at,
        op="insert",
        relation="wanted",
        key={},
        value={"text": f"{incarnation}.{seq}"},
    )


def main():
    def streams(name):
        status, reply = cluster.call(name, "/v1/backup/streams", device="repo")
        return (
            {each["incarnation"]: each["length"] for each in reply["streams"]}
            if status == 200
            else {3: None}
        )

    def resend(name):
        status, reply = cluster.call(
            name, "/v1/records", "\n".join(map(json.dumps, lines)).encode()
        )
        return reply.get("refusal") or "acknowledged" if status in (200, 422) else status

    cluster = Cluster("prod", settings=SETTINGS).up().ready()
    lines = (
        [line(1), line(2)] + [line(3, seq) for seq in (1, 2, 3, 4)] + [line(n) for n in range(4, 9)]
    )
    cluster.record(lines[: 6 if CONTROL else 3])
    time.sleep(2)
    cluster.stop("c")
    cluster.record(lines + [dict(device="repo", incarnation=8, time=iso(), op="progress")])
    wait_for(
        lambda: all(3 not in streams(name) for name in "ab"), 120, "the incarnation to be freed"
    )
    cluster.start("c")
    cluster.ready()
    time.sleep(5)
    replies = {name: resend(name) for name in "cab"}
    say({name: streams(name) for name in "abc"})
    return any(
        isinstance(each, dict) and each["bad"] for each in replies.values()
    ), f"the same lines again: {replies}"


run(main)
