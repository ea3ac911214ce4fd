#!/usr/bin/env python3
# Trigger: a three-node cluster has recorded, and is stopped. Host a has lost its disk. `restore` is run there with a backup of another
#   cluster that recorded the same devices, such as its forerunner. All three are started.
# Expected: `restore` refuses a cluster that has data, or a stops at its start or is refilled (P42, P70, P152). An id keeps its content (P1, P6).
# Got: a takes b and c for hosts that were left out of the restore, and they adopt its backup. The other cluster's records
#   are copied into this one for good, and an acknowledged id has other content.
# --control: a starts empty.
from operator_lib import *

START = time.time() - 600


def lines(device, count, text):
    return [
        {
            "device": device,
            "incarnation": 1,
            "seq": seq,
            "time": iso(START + seq),
            "op": "insert",
            "relation": "line",
            "key": {"n": seq},
            "value": {"text": text},
        }
        for seq in range(1, count + 1)
    ] + [{"device": device, "incarnation": 1, "time": iso(START + count), "op": "progress"}]


def shown(cluster, name, device):
    found, lacking = cluster.export(name, device)
    return None if lacking else [line["value"]["text"] for line in found if "seq" in line]


def main():
    other = Cluster("other", "a").up()
    other.record(
        lines("config", 2, "theirs") + lines("longer", 4, "theirs") + lines("stranger", 1, "theirs")
    )
    other.fw("backup", WORK + "/backup")
    other.down()
    cluster = Cluster("prod").up().ready()
    cluster.record(lines("config", 2, "ours") + lines("longer", 2, "ours"))
    time.sleep(2)
    cluster.down(signal.SIGTERM)
    shutil.rmtree(cluster.data("a"))
    if (
        not CONTROL
        and fw("restore", WORK + "/backup", "--cluster", cluster.host("a"), check=False)[0]
    ):
        return False, "restore refused"
    cluster.managed = False
    for name in "abc":
        cluster.start(name)
    cluster.ready("bc", probe="/serving")
    wait_for(
        lambda: cluster.running["a"].poll() is not None or cluster.call("a", "/ready")[0] == 200, 25
    )
    time.sleep(5)
    wrong = []
    for name in "abc":
        say(name, "/ready", cluster.call(name, "/ready"))
        for device, truth in ("config", ["ours"] * 2), ("longer", ["ours"] * 2), ("stranger", None):
            if (got := shown(cluster, name, device)) not in (None, truth):
                wrong.append("%s exports %s as %s" % (name, device, got))
    return bool(wrong), "; ".join(
        wrong
    ) or "every node that answers shows only what this cluster acknowledged"


run(main)
