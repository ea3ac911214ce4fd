"""Exit codes, bad input, limits, stored formats and the config adapter, on a quiet cluster."""

import json
import re
import signal
import subprocess
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

from ..frames.quiet import surely
from ..frames.run import Run
from ..machines.cluster import COMMAND, Cluster, fabricwise
from ..record import SECOND, Json, iso, now, wait_for

Fact = Callable[[str | list[str], str, object, object], None]

EXAMPLE, UNTIL = Path("example/records.jsonl").absolute(), "2026-12-30T10:10:00Z"


def parse(text: str) -> Any:
    try:
        return json.loads(text)
    except ValueError:
        return None


def line(device: str, seq: int, t: int, **changes: Any) -> str:
    fields = {"device": device, "incarnation": 1, "seq": seq, "time": iso(t), "op": "insert"}
    return json.dumps(fields | {"relation": "r", "key": {"k": seq}, "value": {}} | changes)


def exported(cluster: Cluster, device: str) -> list[Json]:
    status, text, _ = cluster.client.send(cluster.client.members[0], f"/v1/export?device={device}")
    return [line for line in json.loads(text)["lines"] if "seq" in line] if status == 200 else []


def exit_codes(cluster: Cluster, fact: Fact) -> None:
    for expected, arguments in (
        (0, ["record", EXAMPLE]),
        (0, ["why", 1, 2, "--until", UNTIL]),
        (3, ["why", 2, 1, "--until", UNTIL]),
        (3, ["why", 1, 2]),
        (2, ["why", 1, 99]),
        (2, ["why", 1, 2, "--since", "soon"]),
        (0, ["explain", "tor-2/1/5"]),
        (3, ["explain", "tor-2/1/99"]),
        (2, ["explain", "tor-2"]),
        (3, ["losses"]),
        (0, ["status"]),
        (2, ["node", "drain", "nobody"]),
    ):
        code, out, _ = cluster.run(*arguments, "--json")
        fact(
            "P46",
            f"{arguments}: exit code, and one document",
            [expected, True],
            [code, parse(out) is not None],
        )
    code = cluster.run(
        "impact",
        "nosuch.conf:1",
        "--since",
        "2026-12-30T10:01:00Z",
        "--until",
        "2026-12-30T10:05:30Z",
    )[0]
    fact("P53", "impact of a line that never existed is an error or incomplete", True, code != 0)
    listing = parse(
        cluster.run("changes", "--since", "2026-12-30T10:01:00Z", "--until", UNTIL, "--json")[1]
    )
    honest = not listing["complete"] or "repo/1/1" in [
        record["id"] for record in listing["records"]
    ]
    fact("P51", "changes lists the line that why blames, or is incomplete", True, honest)
    cluster.run("device", "retire", "tor-1")
    answer = parse(cluster.run("why", 1, 2, "--json")[1])
    fact(
        "P13",
        "a retired switch is still named",
        True,
        "tor-1" in [m["device"] for m in answer["missing"]],
    )


def evidence(cluster: Cluster, fact: Fact) -> None:
    file = cluster.folder / "evidence.json"
    for racks in ([1, 2], [2, 1]):
        saved = cluster.run("why", *racks, "--until", UNTIL, "--save", file, "--json")
        again = fabricwise("why", "--from", file, "--json")
        fact(
            "P25",
            f"why --from gives the same exit code and answer for {racks}",
            True,
            saved[:2] == again[:2],
        )


def bad_lines(cluster: Cluster, fact: Fact) -> None:
    t = now() - 60 * SECOND
    bad_ones: list[tuple[str, str, Callable[[str], str]]] = [
        ("P47", "a hole", lambda d: line(d, 4, t + 9)),
        ("P47", "a reused id", lambda d: line(d, 2, t + 2, value={"other": 1})),
        ("P47", "a time that goes back", lambda d: line(d, 3, t - SECOND)),
        ("P47", "a time ahead", lambda d: line(d, 3, t + 3600 * SECOND)),
        ("P47", "broken JSON", lambda d: line(d, 3, t + 3)[:-2]),
        ("P48", "over 256 KiB", lambda d: line(d, 3, t + 3, value={"v": "x" * 263_000})),
        (
            "P48",
            "4,097 causes",
            lambda d: line(
                d, 3, t + 3, op="derive", rule="r", causes=[f"x/1/{n + 1}" for n in range(4097)]
            ),
        ),
        (
            "P48",
            "values 18 deep",
            lambda d: line(d, 3, t + 3, value={"v": json.loads("[" * 18 + "]" * 18)}),
        ),
    ]
    for number, (promise, what, bad) in enumerate(bad_ones):
        device = f"bad-{number}"
        body = "\n".join(
            [line(device, 1, t + 1), line(device, 2, t + 2), bad(device), line(device, 3, t + 4)]
        )
        code, out, errors = cluster.run("record", "-", text=body)
        got = [
            code,
            "line 3" in out + errors or ":3" in out + errors,
            [e["seq"] for e in exported(cluster, device)],
        ]
        fact(
            promise,
            f"{what}: exit code, the line named, what is kept ({errors[:150]})",
            [2, True, [1, 2]],
            got,
        )
    send = cluster.client.send
    status = send("a", "/v1/records", line("big", 1, t).encode() + b" " * 2**24)[0]
    fact(
        "P48",
        "a body of over 16 MiB is refused, and not kept",
        [True, []],
        [status in (0, 413), exported(cluster, "big")],
    )
    for path in (
        "why?src=1",
        "why?src=1&dst=2&wrong=1",
        "tuples?device=a&relation=r&key=%5B",
        "changes?limit=0",
        "explain?id=a/b/c",
    ):
        fact("P48", f"GET {path}", 400, send("a", f"/v1/{path}")[0])
    fact("P48", "the nodes are well after all that", True, cluster.well())


def config_adapter(cluster: Cluster, fact: Fact) -> None:
    folder = cluster.folder / "configs"
    folder.mkdir()
    secrets = [
        "password hunter2abc",
        "snmp-server community hunter2def ro",
        "API_TOKEN=hunter2ghi",
        "bindpw hunter2jkl",
    ]

    def start() -> subprocess.Popen[Any]:
        command = [COMMAND, "adapter", "config", folder, "--cluster", cluster.admin]
        command += ["--no-secrets-in", "a.conf", "--mask-key", cluster.folder / "mask.key"]
        with (cluster.folder / "adapter.log").open("a") as log:
            return subprocess.Popen([*map(str, command)], stdout=log, stderr=log)

    def shows(*texts: str) -> Callable[[], object]:
        def listed() -> object:
            query = "/v1/tuples?device=config&relation=line&key=%7B%22file%22:%22a.conf%22%7D"
            listing = parse(cluster.client.send("a", query)[1]) or {}
            return listing.get("complete") and {
                record["key"]["text"] for record in listing["records"]
            } == set(texts)

        (folder / "a.conf").write_text("\n".join(texts) + "\n")
        return listed

    (folder / "b.conf").write_text("\n".join(secrets) + "\n")
    adapter = start()
    fact("P58", "the first lines are recorded", True, wait_for(shows("one", "two"), 20))
    cluster.stop("b")
    fact("P58", "an edit is recorded with a node down", True, wait_for(shows("one", "three"), 6))
    cluster.start("b")
    adapter.kill()
    killed, listed = now(), shows("three", "four")
    time.sleep(1)
    adapter = start()
    fact("P58", "the lines are restated after a kill", True, wait_for(listed, 20))
    query = f"/v1/tuples?device=config&relation=line&until={iso(killed + SECOND // 2)}"
    fact(
        "P58",
        "the time while it was down is complete",
        False,
        parse(cluster.client.send("a", query)[1])["complete"],
    )
    adapter.kill()
    recorded = json.dumps(exported(cluster, "config"))
    fact(
        "P59",
        "secrets that were recorded",
        [],
        [s for s in secrets if surely(re.search(r"hunter2\w+", s))[0] in recorded],
    )


def second_cluster(run: Run, cluster: Cluster, fact: Fact) -> None:
    other = run.deploy("z", folder="other").up()
    for device in ("tor-2", "config"):
        lines = cluster.run("export", "--device", device)[1]
        other.run("record", "-", text=lines)
        fact(
            "P49",
            f"{device} comes back the same",
            True,
            bool(lines) and other.run("export", "--device", device)[1] == lines,
        )
    backup = run.folder / "backup"
    other.run("backup", backup)
    other.stop("z", how=signal.SIGTERM)
    fact("P46", "a question with no node up exits", 1, other.run("why", 1, 2)[0])

    version = other.data("z") / "FORMAT"
    ours = surely(re.search(r"\d+", version.read_text()))[0]
    version.write_text(version.read_text().replace(ours, "9999"))
    before = sorted((str(p), p.stat().st_size) for p in other.data("z").rglob("*") if p.is_file())
    code, _, errors = fabricwise("serve", "--cluster", other.host("z"), timeout=30)
    after = sorted((str(p), p.stat().st_size) for p in other.data("z").rglob("*") if p.is_file())
    got = [code, "9999" in errors and ours in errors.replace("9999", ""), before == after]
    fact(
        "P55",
        f"a later data folder: exit code, both versions named, files unchanged ({errors[-200:]})",
        [2, True, True],
        got,
    )
    manifest = json.loads((backup / "backup.json").read_text())
    (backup / "backup.json").write_text(json.dumps(manifest | {"format": 9999}))
    code, _, errors = fabricwise("restore", backup, "--cluster", run.folder / "never")
    fact(
        "P55",
        f"a later backup is refused by its version ({errors[-200:]})",
        True,
        code in (1, 2) and "9999" in errors,
    )


def commands(run: Run) -> None:
    cluster, fact = run.deploy("abc").up(), run.record.fact
    for part in (exit_codes, evidence, bad_lines, config_adapter):
        part(cluster, fact)
    second_cluster(run, cluster, fact)
