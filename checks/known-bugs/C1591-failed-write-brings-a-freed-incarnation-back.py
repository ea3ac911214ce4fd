#!/usr/bin/env python3
# Trigger: c is cut off and dies as it takes a write past the end of repo/3, which fails. The incarnation expires, and is freed on a and b,
#   which never restart. A new record cites repo/3/1, and reads `expired`. c returns with its own disk.
# Expected (P148; docs/storage.md, The sweep; the fixes of C1515 and L1516): a citation either keeps its cause or never shows it.
# Got: a and b copy the whole stream back before c has taken on their stubs. They explain the new record completely, while c says
#   `expired`. Once a's disk is replaced, the cause is gone there again.
# --mark: the failed write is only a progress line.
# --control: no write fails.
import os
import sys

if "OWN_NETWORK" not in os.environ:  # Needs root and nft. The rules are in a namespace of its own.
    os.environ["OWN_NETWORK"] = "1"
    os.execvp("unshare", ["unshare", "--net", sys.executable, *sys.argv])

from operator_lib import *

# A short stay stands for the thirty days.
SETTINGS = "changes.age = 5d\ncounts.age = 5d\npackets.age = 5d\nmin_stay = 30s\n"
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
    for name, group in zip("abc", (7001, 7001, 7002), strict=False):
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
    def shown(name):
        status, reply = cluster.call(name, "/v1/explain", id="app/1/1")
        if status == 200:
            return "shown" if reply["complete"] else reply["missing"][0]["reason"]

    def is_freed(name):
        status, reply = cluster.call(name, "/v1/backup/streams", device="repo")
        return status == 200 and 3 not in [each["incarnation"] for each in reply["streams"]]

    cluster = deploy()
    cluster.record([line(n, 1) for n in (1, 2, 3)])
    time.sleep(2)
    cut_off_c(cluster)
    failing = (
        [line(3, 1), mark(3) | {"time": iso(OLD + 3.5)}] if "--mark" in sys.argv else [line(3, 2)]
    )
    if not CONTROL and post(cluster, "c", failing) == 200:
        raise SetupFailed("the write did not fail")
    cluster.stop("c")
    subprocess.run(["nft", "delete", "table", "ip", "cut"], check=True)
    cluster.record([line(n, 1) for n in range(4, 9)] + [mark(8)])
    wait_for(lambda: is_freed("a") and is_freed("b"), 120, "the incarnation to be freed")
    citing = dict(
        device="app",
        incarnation=1,
        seq=1,
        time=iso(),
        op="derive",
        relation="plan",
        key={},
        value={},
        rule="read",
        causes=["repo/3/1"],
    )
    cluster.record([citing, mark(1, "app")])
    wait_for(lambda: shown("a") == shown("b") == "expired", 10, "the cause to read as expired")
    cluster.start("c")
    cluster.ready()
    time.sleep(10)
    later = {name: shown(name) for name in "abc"}
    cluster.stop("a")
    shutil.rmtree(cluster.data("a"))
    cluster.start("a")
    cluster.ready()
    time.sleep(5)
    last = {name: shown(name) for name in "abc"}
    return (
        "shown" in later.values(),
        f"the cause of app/1/1 had expired. 10 s after c is ready: {later}. After a's disk is replaced: {last}",
    )


run(main)
