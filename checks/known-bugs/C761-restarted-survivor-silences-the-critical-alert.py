#!/usr/bin/env python3
# Trigger: two of three nodes are down, and FabricwiseShardsUnavailable fires. The third is restarted, with its own disk.
#   A power cut from which only one node returns leads to the same state.
# Expected (P77; monitoring.md: "Every node serves ... /metrics", "A scrape reads only the node's own state", and the alert fires when
#   "most of a shard's nodes have been down for 30 s"): the metrics show the missing copies, and the alert fires again.
# Got: /metrics gives 503 for as long as the others are down. The critical alert resolves and never returns; only warnings are left.
# Needs `prometheus`, which is run with the checkout's own settings and rules. --control leaves the restart out.
import urllib.request

from records_lib import *

cluster, folder, port = Cluster("abc", start=False), TMP + "/monitoring", free_port()
cluster.start(*"abc")
cluster.ready(*"abc", path="/serving")
shutil.copytree("monitoring", folder)
fw(
    "credential",
    "issue",
    "prometheus",
    "--role",
    "monitor",
    "--out",
    folder + "/credential",
    "--cluster",
    cluster.folder,
    check=True,
)
with open(folder + "/targets.json", "w") as file:
    json.dump(
        [
            {"targets": [f"127.0.0.1:{at}"], "labels": {"instance": node}}
            for node, at in cluster.ports.items()
        ],
        file,
    )
STARTED.append(
    subprocess.Popen(
        [
            "prometheus",
            f"--config.file={folder}/prometheus.yml",
            f"--storage.tsdb.path={TMP}/series",
            f"--web.listen-address=127.0.0.1:{port}",
        ],
        stderr=subprocess.DEVNULL,
    )
)


def firing(severity):
    try:
        reply = urllib.request.build_opener(urllib.request.ProxyHandler({})).open(
            f"http://127.0.0.1:{port}/api/v1/alerts"
        )
    except OSError:
        return []
    return sorted(
        each["labels"]["alertname"]
        for each in json.load(reply)["data"]["alerts"]
        if each["state"] == "firing" and each["labels"]["severity"] == severity
    )


def unavailable():
    return "FabricwiseShardsUnavailable" in firing("critical")


cluster.kill("a", "b")
wait_for(unavailable, 90, "the alert")
if not CONTROL:
    cluster.stop("c")
    cluster.start("c")
    cluster.ready("c", path="/live")
time.sleep(15)
fires = wait_for(unavailable, 70)
status, reply = cluster.call("c", "/metrics")
if not fires or status != 200:
    finish(
        1,
        f"BUG: no shard is available; /metrics gives {status} {str(reply)[:120]}; critical alerts: {firing('critical')}; warnings: {firing('warning')}",
    )
finish(0, "ok: the survivor is scraped, and the alert fires")
