#!/usr/bin/env python3
# Trigger: the nodes run this release, and an engineer still has the command of 8018822, and runs `why --save`.
#   Needs $FABRICWISE_8018822.
# Expected: the answer, with status 0: earlier commands work with today's nodes (P159, P87), and the upgrade steps list no exception.
# Got: status 2 and 'bad JSON: Unrecognized field "protocol"', with no answer. The evidence has new fields under the same
#   `evidence_format`, and is read strictly.
# --control: the node runs 8018822 too.
from operator_lib import *


def main():
    old = release("8018822")
    cluster = Cluster("prod", "a", root=old).up()
    cluster.fw("record", "example/records.jsonl", root=old)
    if not CONTROL:
        cluster.down(signal.SIGTERM)
        cluster.up(ROOT)
    question = ["why", "1", "2", "--until", "2026-12-30T10:10:00Z"]
    cluster.fw(*question, root=old)
    code, out, err = cluster.fw(*question, "--save", WORK + "/evidence.json", root=old, check=False)
    return code != 0 or "acl.conf:12" not in out, "`why --save` of 8018822 exits %d: %s" % (
        code,
        (out or err).strip().splitlines()[0][:200],
    )


run(main)
