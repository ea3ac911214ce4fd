#!/usr/bin/env python3
# Trigger: switches count their packets. Rack 3's switch silently loses all of them, and line 7 shuts a port of rack 2 that nobody uses.
#   Every device is exported (each exits 0), and the exports are recorded into a new cluster. There is no fault and no sweep.
# Expected: the copy answers the same, or is incomplete (P149, P21, P128).
# Got: an export holds no counts, and nothing says that there were any. The copy gives a complete `no_fault` for the total outage,
#   and blames line 7, complete and confirmed, for the pair that lost nothing.
# --control: the second cluster is made by `backup` and `restore`.
import operator_lib
from answers_lib import *

atexit.register(shutil.rmtree, operator_lib.WORK, ignore_errors=True)
fabric = Declared()
for rack in 1, 2, 3:
    fabric.rack(rack, f"10.0.{rack}.0/24", f"leaf-{rack}")
fabric.wait(1)
flows = [Flow("10.0.1.5", f"10.0.{rack}.5", 6, 443, 400) for rack in (2, 3)]
fabric.run(10, *flows)
fabric.set(7, fabric.acl("leaf-2", "10.0.2.0/24", port=23))
fabric.run(10, *flows)
fabric.silent.add("leaf-3")
fabric.run(20, *flows)
source = fabric.record()
questions = [dict(src=1, dst=rack, **fabric.window(3, 38)) for rack in (2, 3)]
before = [source.get("why", **question) for question in questions]
assert [brief(answer) for answer in before] == [
    "complete no_fault []",
    "complete unexplained []",
], before

if CONTROL:
    assert source.command("backup", TMP + "/backup").returncode == 0
    copy = operator_lib.Cluster("copy", "a")
    atexit.register(copy.down)
    fw("restore", TMP + "/backup", "--cluster", copy.host("a"), check=True)
    copy.up()
    after = [copy.call("a", "/v1/why", **question)[1] for question in questions]
else:
    exports = [
        source.command("export", "--device", each["device"])
        for each in source.get("status")["devices"]
    ]
    assert all(export.returncode in (0, 3) for export in exports), exports
    copy = Cluster()
    fw(
        "record",
        "-",
        "--cluster",
        copy.folder,
        input="".join(export.stdout for export in exports),
        check=True,
    )
    copy.connect()
    after = [copy.get("why", **question) for question in questions]
finish(
    all(
        not new["complete"] or brief(new) == brief(old)
        for old, new in zip(before, after, strict=False)
    ),
    "; ".join(
        f"to rack {question['dst']}: {brief(old)} in the source, {brief(new)} (confirmed {new['confirmed']}) in the copy"
        for question, old, new in zip(questions, before, after, strict=False)
    ),
)
