"""Real Open vSwitch and FRR: the labs, and a small fabric whose adapter, switches and recorders go
away."""

import json
import os
import random
import re
import shutil
import signal
import subprocess
import tempfile
import time
from pathlib import Path
from typing import Any

from ..checkers.history import reasons
from ..frames.quiet import Part, ask, in_parts, need, surely
from ..frames.run import Run
from ..machines.cluster import COMMAND, fabricwise
from ..machines.network import run as shell
from ..record import SECOND, Json, iso, now, wait_for

BRIDGES = ["tor-1", "agg", "tor-2"]
ROUTES = [f"priority=24,ip,nw_dst=10.0.{rack}.0/24,actions=output:{rack}" for rack in (1, 2)]
DENY = "priority=500,ip,nw_dst=10.0.2.0/24,actions=drop"
LAB_SEEDS = 3  # of each lab in one run; the run's seed picks them


def lab(part: Part, kind: str, seed: int) -> tuple[Any, list[Json]]:
    """The lab's account of what it broke, and the causes of its answer.

    A lab that fails breaks the promise.
    """
    code, out, notes = fabricwise("lab", kind, "--seed", seed, "--json", timeout=150)
    part.fact("P60", f"lab {kind} exits (seed {seed}: {notes[-200:]})", 0, code)
    return (notes, json.loads(out)["causes"]) if code == 0 else (None, [])


def ovs_labs(part: Part) -> None:
    for seed in random.Random(part.seed).sample(range(9), LAB_SEEDS):
        notes, causes = lab(part, "ovs", seed + 9 * part.seed)
        if notes:
            culprit = surely(re.search(r"breaking it .*: (.*)", notes))[1]
            named = {
                f"{c['file']}:{c['line']}" if "file" in c else " ".join(c.get("devices", []))
                for c in causes
            }
            part.fact(
                "P60", f"lab ovs names what it broke (fault {seed})", [culprit], sorted(named)
            )


def frr_labs(part: Part) -> None:
    for seed in random.Random(part.seed).sample(range(1, 21), LAB_SEEDS):
        notes, causes = lab(part, "frr", seed)
        if notes:
            lines = set(re.findall(r"the seeded fault: (\S+) \w+ `(.*)`", notes))
            # Without its match, a deny entry denies all the more, so undoing that line ends
            # nothing.
            lines = {(file, text) for file, text in lines if not text.startswith("match ")}
            links = {
                tuple(sorted(ends)) for ends in re.findall(r"the link (\S+) to (\S+) failed", notes)
            }
            named = {
                (c["file"], c["text"].strip())
                if "file" in c
                else tuple(sorted(c.get("devices", [])))
                for c in causes
            }
            part.fact(
                "P60",
                f"lab frr names what it broke (seed {seed})",
                sorted(lines | links),
                sorted(named),
            )


class Switches:
    """Rack 1, tor-1, agg, tor-2, rack 2, on the dummy datapath.

    Port 1 is towards rack 1, and port 2 towards rack 2.
    """

    def __init__(self, part: Part, sockets: str) -> None:
        self.files, self.inventory = part.folder / "flows", part.folder / "inventory"
        self.files.mkdir()
        self.environment = os.environ | dict.fromkeys(
            ["OVS_RUNDIR", "OVS_LOGDIR", "OVS_DBDIR", "OVS_SYSCONFDIR"], sockets
        )
        self.do("ovsdb-tool create")
        part.job("ovsdb", "ovsdb-server", f"--remote=punix:{sockets}/db.sock", env=self.environment)
        need(Path(sockets, "db.sock").exists, "ovsdb")
        self.do("ovs-vsctl --no-wait init")
        flags = [
            "--enable-dummy=override",
            "--disable-system",
            "--disable-system-route",
            "--pidfile",
        ]
        part.job("vswitchd", "ovs-vswitchd", *flags, env=self.environment)
        for bridge in BRIDGES:
            self.do(
                f"ovs-vsctl add-br {bridge}"
                f" -- set bridge {bridge} datapath_type=dummy fail_mode=secure"
            )
        for rack in (1, 2):
            self.do(
                f"ovs-vsctl add-port tor-{rack} r{rack}"
                f" -- set interface r{rack} type=dummy ofport_request={rack}"
            )
            for near, port, far in ((f"tor-{rack}", 3 - rack, "agg"), ("agg", rack, f"tor-{rack}")):
                self.do(
                    f"ovs-vsctl add-port {near} {near}.{far} -- set interface {near}.{far}"
                    f" type=patch options:peer={far}.{near} ofport_request={port}"
                )
        lines = [
            "rack 1 10.0.1.0/24 tor-1:1",
            "rack 2 10.0.2.0/24 tor-2:2",
            "link tor-1:2 agg:1",
            "link agg:2 tor-2:1",
        ]
        self.inventory.write_text(
            "\n".join(lines + [f"switch {b} openflow=unix:{sockets}/{b}.mgmt" for b in BRIDGES])
            + "\n"
        )

    def do(self, command: str) -> str:
        return subprocess.run(
            command.split(),
            env=self.environment,
            capture_output=True,
            text=True,
            check=True,
            timeout=30,
        ).stdout

    def load(self, bridge: str, flows: list[str]) -> None:
        (self.files / f"{bridge}.flows").write_text("\n".join(flows) + "\n")
        time.sleep(0.5)
        self.do(
            f"ovs-ofctl -O OpenFlow14 --bundle replace-flows {bridge} {self.files}/{bridge}.flows"
        )

    def delivers(self) -> bool:
        """The switches' own word."""
        return bool(
            re.search(
                r"Datapath actions: \d",
                self.do(
                    "ovs-appctl ofproto/trace tor-1 in_port=1,ip,nw_src=10.0.1.9,nw_dst=10.0.2.9"
                ),
            )
        )


def ovs_outages(part: Part) -> None:
    cluster = part.deploy("abc").up()
    switches = Switches(part, tempfile.mkdtemp(dir="/dev/shm"))  # a socket's path must be short

    def start() -> subprocess.Popen[Any]:
        command = [
            COMMAND,
            "adapter",
            "openflow",
            switches.inventory,
            "--flows",
            switches.files,
            "--cluster",
            cluster.admin,
        ]
        process = part.job("adapter", "env", "FABRICWISE_JAVA_OPTS=-Xmx384m", *command)
        since = now()
        need(
            lambda: ask(
                cluster,
                "a",
                "tuples",
                device="agg",
                relation="link",
                until=iso(max(since, now() - SECOND)),
            ).get("complete"),
            "the adapter",
        )
        time.sleep(2)
        return process

    def expect(
        what: str,
        since: int,
        causes: list[Any],
        gap: bool = False,
        until: int | None = None,
        calm: float = False,
    ) -> None:
        """The causes, by their change and text.

        Where the adapter missed something, an incomplete answer will do. This fabric has no
        probes, so a window with a `calm` end must have the true causes, but may be `unmodelled`.
        """
        time.sleep(3)
        answer = ask(
            cluster,
            "a",
            "why",
            src=1,
            dst=2,
            since=iso(since),
            **({"until": iso(until)} if until else {}),
        )
        got = [
            answer.get("verdict"),
            [[cause.get("change"), cause.get("text")] for cause in answer.get("causes", [])],
        ]
        expected = ["cause" if causes else "no_fault", causes]
        if answer.get("complete"):
            part.fact("P60", what, expected, got)
        elif calm and answer and reasons(answer) == {"unmodelled"}:
            part.fact("P60", what, ["cause" if causes else "unknown", causes], got)
            seen = [answer["loss"] is not None, answer["context"]["unmodelled"]]
            part.fact("P60", f"{what}: a loss, and entries not modelled", [bool(causes), []], seen)
        else:
            excused = gap and answer and reasons(answer) - {"unmodelled"}
            part.fact("P60", what, expected, expected if excused else answer.get("missing"))
            if excused:
                stated = [
                    "gap" in reasons(answer, "agg"),
                    [c for c in got[1] or [] if c not in causes],
                ]
                part.fact("P60", f"{what}: a stated gap, and innocent causes", [True, []], stated)

    adapter = start()
    for bridge in reversed(BRIDGES):
        switches.load(bridge, ROUTES)
    need(switches.delivers, "the flows")
    time.sleep(2)
    since = now()
    expect("a healthy fabric", since, [], calm=True)
    cluster.stop("c")
    switches.load("agg", [*ROUTES, DENY])
    expect("a deny, with a recorder down", since, [["added", DENY]])
    cluster.up("c")
    switches.load("agg", ROUTES)
    expect("that deny, after its repair", since, [["added", DENY]], calm=True)

    for how in (signal.SIGSTOP, signal.SIGKILL):
        since = now()
        adapter.send_signal(how)
        time.sleep(1)
        for flows in ([*ROUTES, DENY], ROUTES):
            switches.load("agg", flows)
            time.sleep(2)
        until = now() - SECOND
        if how == signal.SIGSTOP:
            adapter.send_signal(signal.SIGCONT)
        else:
            adapter = start()
        expect(
            f"a deny that came and went after the adapter's {how.name}",
            since,
            [["added", DENY]],
            gap=True,
            until=until,
        )
        time.sleep(1)
        expect(f"a healthy fabric after the adapter's {how.name}", now(), [], calm=True)

    since = now()
    switches.load("agg", ROUTES[:1])
    need(lambda: not switches.delivers(), "the loss")
    expect("a removed route", since, [["removed", ROUTES[1]]])
    switches.do("ovs-appctl bridge/reconnect agg")
    time.sleep(3)
    expect(
        "a removed route, after the switch reconnects", since, [["removed", ROUTES[1]]], gap=True
    )
    switches.load("agg", ROUTES)
    time.sleep(2)
    since = now()
    switches.do("ovs-vsctl del-port agg agg.tor-1")
    need(lambda: not switches.delivers(), "the loss")
    noticed = wait_for(
        lambda: ask(cluster, "a", "why", src=1, dst=2, since=iso(since)).get("loss") is not None,
        8,
    )
    part.fact("P60", "a deleted receiving port is noticed", True, noticed)

    def blamed() -> object:
        answer = ask(cluster, "a", "why", src=1, dst=2, since=iso(since))
        return answer.get("complete") and [cause.get("devices") for cause in answer["causes"]]

    wait_for(blamed, 10)
    part.fact("P60", "the deleted port's link is blamed", [["agg", "tor-1"]], blamed())


def adapters(run: Run) -> None:
    if not (shutil.which("ovs-vswitchd") and Path("/usr/lib/frr/zebra").exists()):
        print("  adapters: left out, because Open vSwitch or FRR is not installed")
        return
    for shared in ("/run", "/var/tmp"):  # the labs' namespaces and FRR's files
        shell("mount", "-t", "tmpfs", "scratch", shared)
    in_parts(run, ovs_outages, ovs_labs, frr_labs)
