"""What the parts of parts_*.py share: a log of every exchange, tallied claims, and machines."""

import json
import random
import shutil
import signal
import time
from collections import defaultdict
from pathlib import Path
from urllib.parse import urlencode

import client
import cluster as clusters
from checks.promises.machine import Machine, _thread_states
from cluster import must
from quiet import Part, need
from record import background, iso, now, wait_for

PARTS, ALONE = {}, set()
CLAIMS, SHAPES = defaultdict(list), defaultdict(list)
SWEEPING = {f"{tier}.age": "5d" for tier in ("changes", "counts", "packets")} | {"min_stay": "2s"}


def part(function):
    """Makes it a phase. It has a process to itself, so it may change what all clients do."""

    def phase(run):
        clusters.NODE_JVM += " -XX:TieredStopAtLevel=1"
        client.Client.observe = observe
        try:
            function(Part(run, function.__name__))
        finally:
            close(run.record)

    PARTS[function.__name__] = phase
    return function


def alone(function):
    """It times things, so nothing runs beside it."""
    ALONE.add(function.__name__)
    return part(function)


def claim(promises, what, holds, case=""):
    CLAIMS[promises, what].append(None if holds else f"{iso(now())[11:23]} {case}"[:900])


def close(log):
    check_shapes()
    for (promises, what), cases in list(CLAIMS.items()):
        wrong = [case for case in cases if case]
        log.add("wrong", what=what, cases=wrong[:200])
        log.add(
            "fact",
            promise=promises.split(),
            what=f"{what} ({len(wrong)} wrong of {len(cases)})",
            expected=[],
            got=wrong[:2],
            cases=len(cases),
        )


def observe(self, node, path, body, status, text, began):
    route = path.split("?")[0]
    if route.startswith("/v1/"):
        self.record.add(
            "http",
            node=node,
            path=path,
            sent=(body or b"")[:300].decode(errors="replace"),
            status=status,
            text=text[:1500],
            began=began,
            ended=now(),
        )
        if status and not getattr(self, "mixed", False):
            claim("P71", "no request gets status 500", status != 500, f"{node} {path} {text}")
            kept = SHAPES[route, "get" if body is None else "post", status]
            if len(text) < 200_000 and (
                len(kept) < 10 or (len(kept) < 30 and random.random() < 0.03)
            ):
                kept.append(text)


def check_shapes():
    try:
        import jsonschema
        import yaml
    except ImportError:
        return
    spec = yaml.safe_load(Path("docs/openapi.yaml").read_text())
    for (route, method, status), texts in list(SHAPES.items()):
        if not (replies := spec["paths"].get(route, {}).get(method, {}).get("responses")):
            continue
        reply = replies.get(str(status)) or replies["default"]
        reply = spec["components"]["responses"]["Problem"] if "$ref" in reply else reply
        if schema := reply.get("content", {}).get("application/json", {}).get("schema"):
            validator = jsonschema.Draft202012Validator(schema | {"components": spec["components"]})
            for text in list(texts):
                try:
                    errors = [
                        f"{list(e.path)} {e.message[:200]}"
                        for e in validator.iter_errors(json.loads(text))
                    ]
                except ValueError:
                    errors = [f"not JSON: {text[:80]}"]
                claim(
                    "P160",
                    "a reply is as openapi.yaml says",
                    not errors,
                    f"{route} {status} {errors[:2]}",
                )


def get(cluster, node, route, query=None, timeout=15, who=None, headers=None):
    """The status and the JSON."""
    query = {k: json.dumps(v) if isinstance(v, dict) else v for k, v in (query or {}).items()}
    status, text, _ = (who or cluster.client).send(
        node, f"/v1/{route}?{urlencode(query)}", timeout=timeout, headers=headers
    )
    return status, json.loads(text) if status and text[:1] in "{[" and text else {}


def post(cluster, node, lines, timeout=8, who=None):
    status, text, _ = (who or cluster.client).send(
        node, "/v1/records", "\n".join(map(json.dumps, lines)).encode(), timeout
    )
    return status, json.loads(text) if status and text[:1] == "{" else {}


def deploy(part, names, folder=".", **options):
    """Each node has clocks and a runtime folder of its own."""
    cluster = part.deploy(names, folder, **options)
    cluster.machines = {}
    for name in names:
        equip(cluster, name)
    return cluster


def equip(cluster, name):
    (home := cluster.folder / f"machine-{name}" / "run").mkdir(parents=True)
    cluster.machines[name] = Machine(home.parent)
    cluster.environments[name] = cluster.machines[name].environment() | {
        "RUNTIME_DIRECTORY": str(home)
    }


def boot(cluster, name):
    shutil.rmtree(home := cluster.folder / f"machine-{name}" / "run")
    home.mkdir()


def freeze(cluster, names, seconds, wall_too, meanwhile=lambda: None):
    """Stops nodes with their monotonic clocks, and perhaps their wall clocks."""
    for name in names:
        cluster.signal(name, signal.SIGSTOP)
    wait_for(
        lambda: all(s in "TZX" for n in names for s in _thread_states(cluster.processes[n].pid)), 10
    )
    began = time.monotonic()
    time.sleep(seconds)
    meanwhile()
    lost = int((time.monotonic() - began) * 1e9)
    for name in names:
        for clock in (0, 1) if wall_too else (1,):
            cluster.machines[name]._nanos[clock] -= lost
    for name in names:
        cluster.signal(name, signal.SIGCONT)


def release(commit):
    """A built earlier release: `scripts/build-release` needs the network, so it is not run here."""
    command = Path.home() / ".cache/fabricwise/releases" / commit / "fabricwise"
    need(command.exists, f"`scripts/build-release {commit}` to have been run", 0)
    return str(command)


class using:
    """Commands and nodes that are started within it are of another release."""

    def __init__(self, command):
        self.command = command

    def __enter__(self):
        self.before, clusters.COMMAND = clusters.COMMAND, self.command

    def __exit__(self, *_):
        clusters.COMMAND = self.before


def loop(stop, work, rest=0.0):
    def repeat():
        while not stop.is_set():
            work()
            time.sleep(rest)

    return background(repeat)


def end(stop, threads):
    stop.set()
    for thread in threads:
        thread.join(70)


def credential(part, cluster, name, role, *more):
    must(
        "credential",
        "issue",
        name,
        "--role",
        role,
        "--out",
        part.folder / name,
        *more,
        "--cluster",
        cluster.admin,
    )
    return client.Client(
        part.folder / name, cluster.addresses, list(cluster.addresses), cluster.record
    )
