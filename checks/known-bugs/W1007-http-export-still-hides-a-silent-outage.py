#!/usr/bin/env python3
# Trigger: rack 3's switch silently loses all its counted packets. Every device is read by `GET /v1/export`, with its defaults, and recorded into a new cluster.
# Expected: the copy answers the same, or is incomplete (P49, P149, P21).
# Got: a complete `no_fault`. Only the parameter that the command sends gives the `"without": "counts"` of W920's fix.
# --control: the command `export` is used.
from answers_lib import *

fabric = Declared()
for rack in 1, 3:
    fabric.rack(rack, f"10.0.{rack}.0/24", f"leaf-{rack}")
fabric.wait(1)
flow = Flow("10.0.1.5", "10.0.3.5", 6, 443, 400)
fabric.run(10, flow)
fabric.silent.add("leaf-3")
fabric.run(20, flow)
source = fabric.record()
question = dict(src=1, dst=3, **fabric.window(3, 28))
assert brief(source.get("why", **question)) == "complete unexplained []"


def export(device):
    if CONTROL:
        return source.command("export", "--device", device).stdout
    source.connect()
    page = source.get("export", device=device)
    assert not page["next"], page
    if page["incomplete"]:
        finish(True, "the export says that it is incomplete")
    return "".join(
        (line if isinstance(line, str) else json.dumps(line)) + "\n" for line in page["lines"]
    )


lines = "".join(export(each["device"]) for each in source.get("status")["devices"])
copy = Cluster()
fw("record", "-", "--cluster", copy.folder, input=lines, check=True)
copy.connect()
answer = copy.get("why", **question)
finish(
    not answer["complete"] or answer["verdict"] == "unexplained",
    f"complete unexplained in the source, {brief(answer)} in the copy",
)
