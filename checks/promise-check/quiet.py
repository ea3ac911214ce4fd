"""The frame of a phase without load: parts that each have a small cluster, and a book of what it
acknowledged."""

import json
import shutil
import subprocess
import time
import traceback
from collections import Counter, defaultdict
from urllib.parse import urlencode

from history import line_id
from record import SECOND, iso, micros, now, wait_for

DAY = 86_400 * SECOND
AUDIT_SECONDS = 40


class Part:
    """One case. What it starts is ended with it."""

    def __init__(self, run, name):
        self.run, self.network, self.seed, self.fact = run, run.network, run.seed, run.record.fact
        self.name, self.folder = name, run.folder / name
        self.folder.mkdir()
        self.clusters, self.jobs = [], []

    def deploy(self, names, folder=".", heap=384, **options):
        self.clusters.append(
            self.run.deploy(names, f"{self.name}/{folder}", heap=heap, managed=False, **options)
        )
        return self.clusters[-1]

    def job(self, log, *command, **options):
        with (self.folder / f"{log}.log").open("a") as file:
            self.jobs.append(
                subprocess.Popen(
                    list(map(str, command)), **{"stdout": file, "stderr": file} | options
                )
            )
        return self.jobs[-1]

    def end(self):
        for process in self.jobs + [
            p for cluster in self.clusters for p in cluster.processes.values()
        ]:
            process.kill()
            process.wait()
        for data in self.folder.rglob("host-*"):
            shutil.rmtree(data, ignore_errors=True)


def in_parts(run, *cases):
    """A case that cannot be set up is a mishap, and the others still run."""
    for case in cases:
        if run.only and case.__name__ not in run.only:
            continue
        print(f"  {run.folder.name}: {case.__name__}", flush=True)
        part = Part(run, case.__name__)
        try:
            case(part)
        except Exception:
            run.record.add("mishap", what=f"{case.__name__}: {traceback.format_exc()}")
        finally:
            part.end()


def need(condition, what, seconds=60):
    if not wait_for(condition, seconds):
        raise RuntimeError(f"waited {seconds} s for {what}")


def ask(cluster, node, route, **query):
    """The reply's JSON, or an empty dict."""
    query = {
        name: json.dumps(value) if isinstance(value, dict) else value
        for name, value in query.items()
    }
    status, text, _ = cluster.client.send(node, f"/v1/{route}?{urlencode(query)}", timeout=20)
    if route == "export" and status == 400:  # it is sure that the device never wrote
        return {"lines": [], "next": None, "incomplete": None}
    return json.loads(text) if status == 200 else {}


def has_expired(cluster, node, record):
    missing = ask(cluster, node, "explain", id=record).get("missing")
    return missing == [{"device": record.split("/")[0], "reason": "expired"}]


def export(cluster, node, device):
    """A device's lines, or None if the node cannot give them whole."""
    lines, query = [], {}
    while page := ask(cluster, node, "export", device=device, **query):
        if page["incomplete"] not in (None, "expired"):
            return None
        lines += page["lines"]
        if page["next"] is None:
            return lines
        query = {"from": page["next"]}
    return None


def whole_export(cluster, device):
    pages = []
    need(
        lambda: (
            pages.append(export(cluster, cluster.client.members[0], device))
            or pages[-1] is not None
        ),
        device,
    )
    return pages[-1]


def progress(device, t, incarnation=1, after_seq=None):
    """Without `after_seq`, it must follow its record in the same request."""
    line = {"device": device, "incarnation": incarnation, "time": iso(t), "op": "progress"}
    return line if after_seq is None else line | {"after_seq": after_seq}


def progress_after(line, t):
    """`line` is a record, or a progress line that names one."""
    return progress(line["device"], t, line["incarnation"], line.get("seq", line.get("after_seq")))


def content(line):
    if line["op"] == "restated":  # an export fills in what a writer may leave out
        line = {"relation": "restated", "key": {}, "value": {}} | line
    return micros(line["time"]), *(line.get(field) for field in ("op", "relation", "key", "value"))


class Book:
    """Numbers lines, sends them, and remembers those that were acknowledged."""

    def __init__(self, cluster):
        self.cluster, self.seqs, self.kept = cluster, Counter(), defaultdict(dict)

    def line(self, device, t, key, value=None, relation="r", op="insert", incarnation=1, **more):
        self.seqs[device, incarnation] += 1
        line = {
            "device": device,
            "incarnation": incarnation,
            "seq": self.seqs[device, incarnation],
            "time": iso(t),
        }
        return line | {"op": op, "relation": relation, "key": key, "value": value or {}} | more

    def progress(self, device, t, incarnation=1):
        return progress(device, t, incarnation, self.seqs[device, incarnation])

    def post(self, lines, node=None):
        """Whether all the lines were acknowledged."""
        body = "\n".join(map(json.dumps, lines)).encode()
        for name in [node] if node else self.cluster.processes:
            status, text, _ = self.cluster.client.send(name, "/v1/records", body)
            self.cluster.record.add(
                "post", node=name, lines=len(lines), status=status, text=text[:300], at=now()
            )
            if status == 200:
                for line in lines:
                    if "seq" in line:
                        self.kept[line["device"]][line_id(line)] = content(line)
                return True
        time.sleep(0.3)
        return False

    def save(self, lines):
        need(lambda: self.post(lines), "an acknowledgement", 30)

    def spread(self, prefix):
        """Lines of enough devices to reach every node."""
        t, devices = now() - SECOND, [f"{prefix}-{number}" for number in range(40)]
        return [self.line(d, t, {"k": k}) for d in devices for k in range(5)] + [
            progress(d, t) for d in devices
        ]

    def racks(self, t):
        """An inventory of two racks."""
        keys = {rack: {"rack": rack, "prefix": f"10.0.{rack}.0/24"} for rack in (1, 2)}
        return [
            self.line("inventory", t, k, {"switch": f"tor-{r}"}, "rack", source="inventory")
            for r, k in keys.items()
        ]

    def audit(self, promises, what, nodes=None):
        """Every node must give every acknowledged line.

        One that is not given is missing; one whose device is not whole, unreadable.
        """
        deadline, wrong, missing = time.monotonic() + AUDIT_SECONDS, defaultdict(Counter), set()
        for node in nodes or list(self.cluster.processes):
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
