#!/usr/bin/env python3
# Trigger: the command of 8018822 runs `why 1 2 --save FILE` against a node of this release.
# Expected (P159, P87: commands of earlier releases work with today's nodes): the answer, and exit 0.
# Got: exit 2, 'bad JSON: Unrecognized field "assumed"', and no answer. The upgrade steps do not mention it.
# Control: the same command without --save.
# It needs $FABRICWISE_8018822.
from clients_lib import *


def check():
    earlier, cluster = os.environ["FABRICWISE_8018822"], Cluster()
    need(cluster.run("record", f"{ROOT}/example/records.jsonl").returncode == 0, "record")
    times = sorted(json.loads(line)["time"] for line in open(f"{ROOT}/example/records.jsonl"))
    asked = cluster.run(
        "why",
        "1",
        "2",
        "--since",
        times[0],
        "--until",
        times[-1],
        *([] if CONTROL else ["--save", f"{WORK}/evidence"]),
        root=earlier,
    )
    first = (asked.stdout or asked.stderr).strip().split("\n")[0 if asked.stdout else -1]
    return asked.returncode != 0, f"the earlier command exited {asked.returncode}: {first}"


main(check)
