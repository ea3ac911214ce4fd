"""The frame of a phase without load: parts that each have a small cluster, and a book of what it
acknowledged."""

import json
import shutil
import subprocess
import time
import traceback
from collections import Counter, defaultdict
from collections.abc import Callable, Sequence
from typing import Any, TypeVar
from urllib.parse import urlencode

from ..checkers.history import line_id
from ..machines.cluster import SHORT_LIVED, Cluster, Nodes
from ..record import SECOND, Json, iso, micros, now, wait_for
from .run import Run

DAY = 86_400 * SECOND
AUDIT_SECONDS = 40
T = TypeVar("T")


class Part:
    """One case. What it starts is ended with it."""

    def __init__(self, run: Run, name: str) -> None:
        self.run, self.network, self.seed, self.fact = run, run.network, run.seed, run.record.fact
        self.name, self.folder = name, run.folder / name
        self.folder.mkdir()
        self.clusters: list[Cluster] = []
        self.jobs: list[subprocess.Popen[Any]] = []

    def deploy(
        self, names: Sequence[str], folder: str = ".", heap: int = 384, **options: Any
    ) -> Cluster:
        self.clusters.append(
            self.run.deploy(names, f"{self.name}/{folder}", heap=heap, managed=False, **options)
        )
        self.clusters[-1].jvm += f" {SHORT_LIVED}"
        return self.clusters[-1]

    def job(self, log: str, *command: object, **options: Any) -> subprocess.Popen[Any]:
        with (self.folder / f"{log}.log").open("a") as file:
            self.jobs.append(
                subprocess.Popen(
                    list(map(str, command)), **{"stdout": file, "stderr": file} | options
                )
            )
        return self.jobs[-1]

    def end(self) -> None:
        for process in self.jobs + [
            p for cluster in self.clusters for p in cluster.processes.values()
        ]:
            process.kill()
            process.wait()
        for data in self.folder.rglob("host-*"):
            shutil.rmtree(data, ignore_errors=True)


def in_parts(run: Run, *cases: Callable[[Part], None]) -> None:
    """A case that cannot be set up is a mishap, and the others still run."""
    for case in cases:
        if run.only and case.__name__ not in run.only:
            continue
        run.record.say(case.__name__)
        part = Part(run, case.__name__)
        try:
            case(part)
        except Exception:
            run.record.add("mishap", what=f"{case.__name__}: {traceback.format_exc()}")
        finally:
            part.end()


def need(condition: Callable[[], object], what: str, seconds: float = 60) -> None:
    if not wait_for(condition, seconds):
        raise RuntimeError(f"waited {seconds} s for {what}")


def surely(value: T | None) -> T:
    if value is None:
        raise RuntimeError("the part cannot go on without this")
    return value


def ask(cluster: Nodes, node: str, route: str, **query: Any) -> Json:
    """The reply's JSON, or an empty dict."""
    query = {
        name: json.dumps(value) if isinstance(value, dict) else value
        for name, value in query.items()
    }
    status, text, _ = cluster.client.send(node, f"/v1/{route}?{urlencode(query)}", timeout=20)
    if route == "export" and status == 400:  # it is sure that the device never wrote
        return {"lines": [], "next": None, "incomplete": None}
    return json.loads(text) if status == 200 else {}


def knows_all(cluster: Nodes, node: str) -> bool:
    return bool(ask(cluster, node, "status").get("complete"))


def export(cluster: Nodes, node: str, device: str) -> list[Json] | None:
    """A device's lines, or None if the node cannot give them whole."""
    lines: list[Json] = []
    query: Json = {}
    while page := ask(cluster, node, "export", device=device, **query):
        if page["incomplete"] not in (None, "expired"):
            return None
        lines += page["lines"]
        if page["next"] is None:
            return lines
        query = {"from": page["next"]}
    return None


def whole_export(cluster: Cluster, device: str) -> list[Json]:
    exports = []

    def is_whole() -> bool:
        exports.append(export(cluster, cluster.client.members[0], device))
        return exports[-1] is not None

    need(is_whole, device)
    return surely(exports[-1])


def progress(device: str, t: int, incarnation: int = 1) -> Json:
    return {"device": device, "incarnation": incarnation, "time": iso(t), "op": "progress"}


def content(line: Json) -> tuple[object, ...]:
    if line["op"] == "restated":  # an export fills in what a writer may leave out
        line = {"relation": "restated", "key": {}, "value": {}} | line
    return micros(line["time"]), *(line.get(field) for field in ("op", "relation", "key", "value"))


class Book:
    """Numbers lines, sends them, and remembers those that were acknowledged."""

    def __init__(self, cluster: Nodes) -> None:
        self.cluster = cluster
        self.seqs: Counter[tuple[str, int]] = Counter()
        self.kept: dict[str, Json] = defaultdict(dict)

    def line(
        self,
        device: str,
        t: int,
        key: Any,
        value: Any = None,
        relation: str = "r",
        op: str = "insert",
        incarnation: int = 1,
        **more: Any,
    ) -> Json:
        self.seqs[device, incarnation] += 1
        line = {
            "device": device,
            "incarnation": incarnation,
            "seq": self.seqs[device, incarnation],
            "time": iso(t),
        }
        return line | {"op": op, "relation": relation, "key": key, "value": value or {}} | more

    def post(self, lines: list[Json], node: str | None = None) -> bool:
        """Whether all the lines were acknowledged."""
        body = "\n".join(map(json.dumps, lines)).encode()
        for name in [node] if node else self.cluster.running():
            status, text, _ = self.cluster.client.send(name, "/v1/records", body)
            self.cluster.record.add(
                "post", node=name, lines=len(lines), status=status, text=text[:300], at=now()
            )
            if status == 200:
                self.keep(lines)
                return True
        time.sleep(0.3)
        return False

    def keep(self, lines: list[Json]) -> None:
        for line in lines:
            if "seq" in line:
                self.kept[line["device"]][line_id(line)] = content(line)

    def save(self, lines: list[Json]) -> None:
        need(lambda: self.post(lines), "an acknowledgement", 30)

    def spread(self, prefix: str) -> list[Json]:
        """Lines of enough devices to reach every node."""
        t, devices = now() - SECOND, [f"{prefix}-{number}" for number in range(40)]
        return [self.line(d, t, {"k": k}) for d in devices for k in range(5)] + [
            progress(d, t) for d in devices
        ]

    def racks(self, t: int) -> list[Json]:
        """An inventory of two racks."""
        keys = {rack: {"rack": rack, "prefix": f"10.0.{rack}.0/24"} for rack in (1, 2)}
        return [
            self.line("inventory", t, k, {"switch": f"tor-{r}"}, "rack", source="inventory")
            for r, k in keys.items()
        ]

    def audit(
        self,
        promises: str | list[str],
        what: str,
        nodes: Sequence[str] | None = None,
        seconds: float = AUDIT_SECONDS,
    ) -> None:
        """Every node must give every acknowledged line.

        One that is not given is missing; one whose device is not whole, unreadable.
        """
        deadline, missing = time.monotonic() + seconds, set()
        wrong: dict[str, Counter[str]] = defaultdict(Counter)
        for node in nodes or self.cluster.running():
            for device, kept in self.kept.items():
                while (
                    lines := export(self.cluster, node, device)
                ) is None and time.monotonic() < deadline:
                    time.sleep(0.3)
                shown = {line_id(line): content(line) for line in lines or [] if "seq" in line}
                if lacking := [name for name in kept if shown.get(name) != kept[name]]:
                    wrong[node]["unreadable" if lines is None else "missing"] += len(lacking)
                    missing.update([] if lines is None else lacking)
        total, record = sum(map(len, self.kept.values())), self.cluster.record
        record.add("tally", acknowledged=total, missing=len(missing))
        record.fact(
            promises,
            f"{what} ({total} records)",
            {},
            {node: dict(counts) for node, counts in wrong.items()},
        )
