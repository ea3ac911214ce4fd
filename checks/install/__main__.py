"""From a download to a monitored cluster, its own controllers, and a restored backup."""

import os
import signal
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path
from typing import Any

from .openapi import Api
from .pages import run_page
from .prometheus import Prometheus, free_port, wait_for
from .site import Site

BEGAN = time.monotonic()


def done(what: str) -> None:
    print(f"{time.monotonic() - BEGAN:4.0f} s  {what}", flush=True)


def api_of(site: Site, folder: str) -> Api:
    return Api(site.root / "docs/openapi.yaml", site.root / folder)


def ask_all(api: Api, window: dict[str, Any], edits: dict[str, Any]) -> dict[str, Any]:
    """Answers that rest on state, on counts and on packets, and the changes in `edits`."""
    answers = {
        f"{route} {src} {dst}": api.call(f"/v1/{route}", src=src, dst=dst, **window)
        for route in ["why", "packets", "traffic"]
        for src, dst in [(17, 903), (903, 17)]
    }
    answers["packet"] = api.call("/v1/explain", id=answers["packets 17 903"]["packets"][-1]["id"])
    answers["changes"] = api.call("/v1/changes", **edits)
    for answer in answers.values():
        # It speaks of the present, in which nothing records into the restored cluster.
        answer.pop("lagging", None)
    return answers


def complete_answers(api: Api, window: dict[str, Any], edits: dict[str, Any]) -> dict[str, Any]:
    def is_whole(answer: dict[str, Any]) -> bool:
        until = answer.get("window", window)["until"]
        return bool(answer["complete"] and until in (window["until"], edits["until"]))

    # Packets trail the state, and until they have come an answer ends its window early.
    wait_for(
        "the window's packets", lambda: all(map(is_whole, ask_all(api, window, edits).values()))
    )
    return ask_all(api, window, edits)


def serve_restored(
    site: Site, window: dict[str, Any], edits: dict[str, Any], answers: dict[str, Any]
) -> None:
    """As on a real host: its own folder, a data disk, `serve`, and SIGTERM."""
    site.run(f"""
        fabricwise init --cluster other solo=127.0.0.1:{free_port()}
        echo "data_dir = $HOME/disk" >> other/hosts/solo/fabricwise.conf
        fabricwise restore monday --cluster other/hosts/solo""")
    refusal = site.run(
        "! FABRICWISE_JAVA_OPTS=-XX:MaxGCPauseMilis=50"
        " timeout 60 fabricwise serve --cluster other/hosts/solo 2>&1"
    )
    assert "Unrecognized VM option" in refusal, refusal
    log = site.home / "serve.log"
    with log.open("w") as out:
        node = site.start("exec fabricwise serve --cluster other/hosts/solo", stderr=out)
    try:
        api = api_of(site, "other")
        wait_for("the restored node", lambda: api.opener.open(f"{api.url}/ready"))
        for question, answer in ask_all(api, window, edits).items():
            assert answer == answers[question], f"{question}:\n{answer}\nwas:\n{answers[question]}"
    finally:
        node.terminate()
        node.wait()
    assert node.returncode == 143 and log.read_text().endswith("stopped\n"), log.read_text()
    assert (site.home / "disk/solo/data/FORMAT").exists()


def check(site: Site, cleanup: ExitStack) -> None:
    cleanup.callback(
        site.run,
        "for each in trial demo study; do"
        " [ ! -f $each/cluster.json ] || fabricwise cluster down --cluster $each; done",
    )
    run_page(site, "install.md")
    done("a three-node cluster, and the demo")
    run_page(site, "on-call.md")
    done("the guide for on-call")
    run_page(site, "monitoring.md")
    prometheus = Prometheus(site)
    cleanup.callback(prometheus.stop)
    api = api_of(site, "demo")
    api.call_every_reader()
    done("the replies fit the OpenAPI description")
    run_page(site, "operations.md")
    wait_for(
        "three nodes in Prometheus", lambda: len(prometheus.query("fabricwise_ready == 1")) == 3
    )
    (cause,) = api.call("/v1/why", src=17, dst=903)["causes"]
    wait_for(
        "the alert for the demo's fault", lambda: prometheus.firing("FabricwiseIncident", "cause")
    )
    (named,) = prometheus.firing("FabricwiseIncident", "cause")
    assert f"{cause['file']}:{cause['line']}" in named, f"the alert blames {named}"
    others = prometheus.query('ALERTS{alertstate="firing", alertname!="FabricwiseIncident"}')
    assert not others, f"alerts fire while the recorders are well: {others}"

    # The examples' repositories exit, and no list of changes is complete from then on.
    edits = api.call("/v1/why", src=17, dst=903)["window"]
    threads = cleanup.enter_context(ThreadPoolExecutor())
    maven = threads.submit(run_page, site, "maven.md", **site.as_java_developer())
    run_page(site, "api.md")
    done("curl, Python and gRPC")
    window = api.call("/v1/why", src=17, dst=903)["window"]
    answers = complete_answers(api, window, edits)
    os.kill(int((site.root / "demo/recorder-2/node.pid").read_text()), signal.SIGKILL)
    run_page(site, "backup.md")
    serve_restored(site, window, edits, answers)
    done("a backup, taken under load with a node dead, gives the same answers")
    maven.result()
    done("a Maven project on Java 17")

    wait_for(
        "the dead node's alert",
        lambda: prometheus.firing("FabricwiseNodeDown", "instance") == {"recorder-2"},
    )
    silent = {"py-repo", "py-app", "my-repo", "my-app"}
    wait_for(
        "alerts for the examples' devices, which have exited, and no others",
        lambda: prometheus.firing("FabricwiseDeviceLagging", "device") == silent,
    )
    assert prometheus.query("fabricwise_shards_missing_copies == 256")
    prometheus.check_queries()
    assert "recorder-2 has not answered" in (site.root / "demo/recorder-0/node.log").read_text()
    site.run("fabricwise device retire py-repo")
    wait_for("a retired device to stop lagging", lambda: b'"py-repo"' not in api.call("/metrics"))
    done("the alerts fire, and every panel has data")


with ExitStack() as stack:
    home = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="fabricwise-install-")))
    check(Site(home, [Path(tool) for tool in sys.argv[1:]]), stack)
