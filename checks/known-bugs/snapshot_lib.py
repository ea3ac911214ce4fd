"""Nodes a and b acknowledge record 2 while c is down. Then b is down, and a's data are rolled back in place."""

from pathlib import Path

from clients_lib import *

RELEASE = os.environ["FABRICWISE_1C5B57D"] if "--old" in sys.argv else ROOT


def line(seq, text):
    return {
        "device": "app",
        "incarnation": 1,
        "seq": seq,
        "time": stamp(time.time() - 0.2),
        "op": "insert",
        "relation": "note",
        "key": {"n": seq},
        "value": {"text": text},
    }


def files_in(folder):
    return {file: file.read_bytes() for file in Path(folder).rglob("*") if file.is_file()}


def rolled_back():
    """Returns the cluster and record 1. In the control, a keeps its data."""
    cluster = Cluster(3, root=RELEASE)
    until(lambda: all(cluster.get("/ready", node)[0] == 200 for node in "abc"), 90, "ready")
    first, data = line(1, "first"), f"{cluster.folder}/hosts/a/a/data"
    cluster.record([first])
    time.sleep(3)
    cluster.nodes["a"].send_signal(signal.SIGSTOP)
    cluster.nodes["c"].kill()
    time.sleep(0.05)
    snapshot = files_in(data)
    cluster.nodes["a"].send_signal(signal.SIGCONT)
    time.sleep(1)
    cluster.record([line(2, "original")])
    time.sleep(2)
    for node in "ab":
        cluster.nodes[node].kill()
        cluster.nodes[node].wait()
    if not CONTROL:
        present = files_in(data)
        for file in present.keys() - snapshot.keys():
            file.unlink()
        for file, content in snapshot.items():
            if present.get(file) != content:
                file.write_bytes(content)
    for node in "ac":
        cluster.serve(node)
    until(lambda: all(cluster.get("/v1/status", node)[0] == 200 for node in "ac"), 90, "a and c")
    time.sleep(6)
    return cluster, first


def record(cluster, lines):
    return cluster.run("record", "-", input="".join(json.dumps(each) + "\n" for each in lines))
