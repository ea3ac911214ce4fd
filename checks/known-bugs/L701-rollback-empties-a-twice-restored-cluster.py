#!/usr/bin/env python3
# Trigger: a cluster that was restored from the backup of a restored cluster is stopped, and started with release 8018822
#   (a rollback: the changelog says that the store's format is unchanged). Needs $FABRICWISE_8018822.
# Expected: each node serves the whole history, or refuses the later format and leaves its data folder as it is (P55, P158).
# Got: restored.json has a new field and no version, and FORMAT is unchanged. Every node calls its sound store damaged and moves
#   it aside. The three then found an empty cluster: /ready is 200, and `status` is complete with no devices.
# --control: the cluster has been restored only once.
from operator_lib import *


def restored(label, names, backup):
    cluster = Cluster(label, names)
    for name in names:
        fw("restore", backup, "--cluster", cluster.host(name))
    return cluster.up()


def main():
    old = release("8018822")
    source = Cluster("first", "a").up()
    source.fw("record", "example/records.jsonl")
    if not CONTROL:
        source.fw("backup", WORK + "/monday")
        source.down()
        source = restored("second", "a", WORK + "/monday")
    source.fw("backup", WORK + "/friday")
    source.down()
    cluster = restored("present", "abc", WORK + "/friday")
    cluster.record(
        [
            {
                "device": "late",
                "incarnation": 1,
                "seq": 1,
                "time": iso(),
                "op": "insert",
                "relation": "r",
                "key": {"k": 1},
                "value": {},
            }
        ]
    )

    def listed(status):
        return sorted(device["device"] for device in status["devices"])

    before = listed(cluster.call("a", "/v1/status")[1])
    cluster.down(signal.SIGTERM)
    cluster.managed = False
    for name in "abc":
        cluster.start(name, old)
    wait_for(
        lambda: all(
            cluster.running[name].poll() is not None or cluster.call(name, "/serving")[0] == 200
            for name in "abc"
        )
    )
    aside = [name for name in "abc" if os.path.exists(cluster.data(name) + "/damaged")]
    code, status = cluster.call("a", "/v1/status")
    if code == 200 and status["complete"] and listed(status) != before:
        return (
            True,
            f"after the rollback `status` is complete and lists {listed(status)} in place of {before}; stores moved aside: {aside}",
        )
    if aside:
        return True, f"the sound stores of {aside} were moved aside as damaged"
    return False, "the earlier release " + (
        "serves all %d devices" % len(before) if code == 200 else "refused the folders"
    )


run(main)
