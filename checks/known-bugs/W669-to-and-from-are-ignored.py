#!/usr/bin/env python3
# Trigger: `fabricwise why to rack 2 from rack 1`, on example/records.jsonl, where a line denies the packets from 1 to 2.
# Expected (P147, P21): the answer about 1 to 2, as for `why from rack 1 to rack 2`, or a refusal with exit 2.
# Got: the words "to" and "from" are thrown away, so it answers about 2 to 1.
# Control: `why from rack 1 to rack 2`.
from clients_lib import *


def check():
    cluster = Cluster()
    need(cluster.run("record", f"{ROOT}/example/records.jsonl").returncode == 0, "record")
    times = sorted(json.loads(line)["time"] for line in open(f"{ROOT}/example/records.jsonl"))
    words = "from rack 1 to rack 2" if CONTROL else "to rack 2 from rack 1"
    window = ["--since", times[0], "--until", times[-1]]
    plain, worded = (
        cluster.run("why", "1", "2", *window),
        cluster.run("why", *words.split(), *window),
    )
    need(plain.returncode == 0, plain.stdout + plain.stderr)
    print("why 1 2:", plain.stdout.split("\n")[0])
    first = (worded.stdout or worded.stderr).split("\n")[0]
    return (
        worded.returncode != 2 and worded.stdout != plain.stdout,
        f"`why {words}` exited {worded.returncode}: {first}",
    )


main(check)
