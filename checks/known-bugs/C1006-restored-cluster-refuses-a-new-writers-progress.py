#!/usr/bin/env python3
# Trigger: a restored cluster gets a new JSON writer. It begins with a record, as docs/backup.md says, which is dated before the restore
#   (an old commit). It then records a change of the present, and then a progress line, each by a call of `record`.
# Expected: all are taken, as by 1c5b57d (P16). The whole incarnation was written to this cluster, so the line can pass over nothing.
# Got: the progress line is refused as bad, with advice to begin a new incarnation with a record.
# --control: the first record is dated now.
from operator_lib import *


def main():
    def change(seq, at):
        return dict(seq=seq, time=iso(at), op="insert", relation="r", key={"k": seq}, value={})

    source = Cluster("source", "a").up()
    source.record([dict(change(1, None), device="other", incarnation=1)])
    source.fw("backup", WORK + "/backup")
    source.down()
    cluster = Cluster("restored", "a")
    fw("restore", WORK + "/backup", "--cluster", cluster.host("a"))
    cluster.up()

    def record(line, **options):
        with open(WORK + "/feed", "w") as feed:
            print(json.dumps(dict(line, device="repo", incarnation=1)), file=feed)
        return cluster.fw("record", feed.name, **options)

    record(change(1, None if CONTROL else time.time() - 3600))
    record(change(2, None))
    status, out, err = record(dict(op="progress", time=iso()), check=False)
    return status != 0, "the progress line gives status %s: %s" % (
        status,
        " ".join((out + err).split())[:200],
    )


run(main)
