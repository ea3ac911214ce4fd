"""What release 0.1.0 stored is opened by the checkout, through its commands and its agent."""

import hashlib
import json
import shutil
import zipfile
from pathlib import Path
from types import SimpleNamespace

from client import Client
from cluster import COMMAND, fabricwise, must
from history import window
from program import Program
from quiet import ask, export, in_parts, need
from record import micros

STORED = Path("cli/src/test/resources/stored/0.1.0.zip")
DIGEST = "689754772375f6bd303af124a4c690513b4b51792f774d9f6243d8882cda2cbc"


def unpack(part):
    part.fact(
        "P56",
        "the kept files are those of 0.1.0",
        DIGEST,
        hashlib.sha256(STORED.read_bytes()).hexdigest(),
    )
    zipfile.ZipFile(STORED).extractall(part.folder / "stored")
    return part.folder / "stored"


def new_folder(part, stored):
    """The kept cluster has no keys, so a new folder of the same nodes supplies them."""
    nodes = json.loads((stored / "cluster" / "cluster.json").read_text())["nodes"]
    addresses, folder = (
        {node["name"]: f"{node['host']}:{node['port']}" for node in nodes},
        part.folder / "host-all",
    )
    must("init", "--cluster", folder, *[f"{name}={address}" for name, address in addresses.items()])
    return SimpleNamespace(
        admin=folder, client=Client(folder, addresses, list(addresses), part.run.record)
    )


def holds(expected, got):
    """A reply may have gained fields."""
    if isinstance(expected, dict):
        return isinstance(got, dict) and all(
            holds(value, got.get(name)) for name, value in expected.items()
        )
    if isinstance(expected, list):
        return (
            isinstance(got, list) and len(got) == len(expected) and all(map(holds, expected, got))
        )
    return expected == got


def openings(lines):
    """The first line of each incarnation."""
    return {line["incarnation"]: line for line in reversed(lines)}


def read(cluster, node, reading):
    """Leaves out what 0.1.0 lacked: the spans of `traffic` that the window's edges cut, and the
    progress line with which an export opens an incarnation."""
    got = ask(cluster, node, reading["path"], **reading["parameters"])
    if reading["path"] == "export" and got:
        then = openings(reading["expected"]["lines"])
        new = [
            line
            for number, line in openings(got["lines"]).items()
            if line["op"] == "progress" and "seq" in then.get(number, {})
        ]
        for line in new:
            got["lines"].remove(line)
    if "spans" in got:
        since, until = window(got)
        got["spans"] = [
            span
            for span in got["spans"]
            if span in reading["expected"]["spans"]
            or not any(micros(span["from"]) < t < micros(span["to"]) for t in (since, until))
        ]
    return got


def serves_the_readings(part, cluster, stored, what):
    nodes = cluster.client.members
    for node in nodes:
        part.job(
            node,
            "env",
            "FABRICWISE_JAVA_OPTS=-Xmx384m",
            COMMAND,
            "serve",
            "--cluster",
            cluster.admin / "hosts" / node,
        )
    for node in nodes:
        need(lambda node=node: ask(cluster, node, "status").get("complete"), f"{node} to serve", 90)
        readings = json.loads((stored / "readings.json").read_text())
        wrong = [r for r in readings if not holds(r["expected"], read(cluster, node, r))]
        part.fact(
            "P56",
            f"{what}: replies that differ from 0.1.0's ({node}, of {len(readings)})",
            [],
            [[r["path"], r["parameters"]] for r in wrong],
        )


def old_data_folders(part):
    cluster = new_folder(part, stored := unpack(part))
    for node in cluster.client.members:
        host = cluster.admin / "hosts" / node
        shutil.copytree(stored / "cluster" / node / "data", host / node / "data")
        for name in ("map.json", "fabricwise.conf"):
            shutil.copy(stored / "cluster" / name, host)
    serves_the_readings(part, cluster, stored, "data folders")
    flushed = Program(part, cluster.admin, machine=None, spool=stored / "spool").do("flush")
    sent = [line["seq"] for line in export(cluster, "recorder-0", "spooled") or [] if "seq" in line]
    part.fact(
        ["P56", "P19"],
        "a spool of 0.1.0: flush, and its last record",
        [True, [20]],
        [flushed, sent[-1:]],
    )


def old_backup(part):
    cluster = new_folder(part, stored := unpack(part))
    for node in cluster.client.members:
        code, _, errors = fabricwise(
            "restore", stored / "backup", "--cluster", cluster.admin / "hosts" / node
        )
        part.fact("P56", f"restore of a backup of 0.1.0 exits ({errors[-200:]})", 0, code)
    serves_the_readings(part, cluster, stored, "a restored backup")


def old_evidence(part):
    code, out, _ = fabricwise("why", "--from", unpack(part) / "evidence.json", "--json")
    causes = [[cause.get("file"), cause.get("line")] for cause in json.loads(out).get("causes", [])]
    part.fact(
        "P56", "evidence of 0.1.0: exit code, and causes", [0, [["acl.conf", 12]]], [code, causes]
    )


def releases(run):
    in_parts(run, old_data_folders, old_backup, old_evidence)
