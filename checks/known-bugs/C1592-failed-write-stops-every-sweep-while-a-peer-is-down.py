#!/usr/bin/env python3
# Trigger: c is cut off as it takes a write of repo/3/2, which fails, and is sent to a instead. The incarnation expires and is freed
#   on a and b. b dies, and c is joined again. a and c are both ready.
# Expected (P69; docs/storage.md, The sweep): sweeps go on while each shard has two caught-up nodes.
# Got: no device is swept for as long as b is down: "too few replicas of repo answer".
# --control: the line is sent to a alone.
import os, sys

if "OWN_NETWORK" not in os.environ:  # Needs root and nft. The rules are in a namespace of its own.
    os.environ["OWN_NETWORK"] = "1"
    os.execvp("unshare", ["unshare", "--net", sys.executable, *sys.argv])

from operator_lib import *

# A short stay stands for the thirty days.
SETTINGS = "changes.age = 5d\ncounts.age = 5d\npackets.age = 5d\nmin_stay = 2s\n"
OLD = time.time() - 20 * 86400


def line(incarnation, seq, text=None, device="repo"):
    at = iso(OLD + incarnation + seq / 10)
    return dict(
        device=device,
        incarnation=incarnation,
        seq=seq,
        time=at,
        op="insert",
        relation="wanted",
        key={},
        value={"text": text or f"{incarnation}.{seq}"},
    )


def mark(incarnation, device="repo"):
    return dict(device=device, incarnation=incarnation, time=iso(), op="progress")


def post(cluster, name, lines):
    status, reply = cluster.call(name, "/v1/records", "\n".join(map(json.dumps, lines)).encode())
    if status != 200:
        say(name, "replies", status, reply)
    return status


def deploy():
    """The packets of c are told from its peers' by their group. Those of closed sockets have none, and are dropped."""
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    cluster = Cluster("prod", settings=SETTINGS)
    cluster.managed = False
    for name, group in zip("abc", (7001, 7001, 7002)):
        os.setgid(group)
        cluster.start(name)
    os.setgid(0)
    return cluster.ready()


def cut_off_c(cluster):
    rules = """table ip cut { chain out { type filter hook output priority 0
        meta skgid { 0, 7001 } tcp dport { %(a)d, %(b)d } accept
        meta skgid { 0, 7002 } tcp dport %(c)d accept
        tcp dport { %(a)d, %(b)d, %(c)d } drop
    }; }\n"""
    subprocess.run(["nft", "-f", "-"], input=rules % cluster.ports, text=True, check=True)


def main():
    def is_freed(name):
        status, reply = cluster.call(name, "/v1/backup/streams", device="repo")
        return status == 200 and 3 not in [each["incarnation"] for each in reply["streams"]]

    def is_swept():
        status, reply = cluster.call("a", "/v1/explain", id="other/1/1")
        return status == 200 and [each["reason"] for each in reply["missing"]] == ["expired"]

    cluster = deploy()
    cluster.record([line(n, 1) for n in (1, 2, 3)])
    time.sleep(2)
    cut_off_c(cluster)
    if not CONTROL and post(cluster, "c", [line(3, 2)]) == 200:
        raise SetupFailed("the write did not fail")
    wait_for(
        lambda: (
            post(cluster, "a", [line(3, 2)] + [line(n, 1) for n in range(4, 9)] + [mark(8)]) == 200
        ),
        30,
        "an acknowledgement",
    )
    wait_for(lambda: is_freed("a") and is_freed("b"), 60, "the incarnation to be freed")
    time.sleep(2)
    cluster.stop("b")
    subprocess.run(["nft", "delete", "table", "ip", "cut"], check=True)
    time.sleep(5)
    cluster.ready("ac", limit=30)
    cluster.record([line(1, n, device="other") for n in range(1, 7)] + [mark(1, "other")])
    swept = wait_for(is_swept, 40)
    last = [each for each in cluster.log("a").splitlines() if "postponed" in each][-1:]
    return (
        not swept,
        f"with a and c ready, another device is {'' if swept else 'not '}swept within 40 s. a's log: {last}",
    )


run(main)
