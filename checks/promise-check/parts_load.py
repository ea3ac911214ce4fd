"""Overload, and the agent across faults."""

import json
import os
import random
import signal
import subprocess
import threading
import time
from collections import defaultdict
from urllib.parse import urlencode

from checks.promises.machine import Machine
from client import LAST
from cluster import must
from parts import alone, claim, credential, deploy, end, get, loop, part
from parts_nodes import note
from phase_store import listed
from program import Program
from quiet import DAY, Book, ask, export, need, progress
from record import SECOND, iso, micros, now, wait_for


def fabric(cluster):
    """Racks 1 and 2, one day back. A question about them that is complete."""
    from overlaps import Overlaps
    from phase_overlaps import load

    load(cluster, Overlaps(random.Random(1), [], 2, True, False, False, began=now() - DAY))
    return {
        "src": 1,
        "dst": 2,
        "since": iso(now() - DAY + 600 * SECOND),
        "until": iso(now() - DAY + 900 * SECOND),
    }


@alone
def floods(part):
    cluster = deploy(part, "abc", heap=512).up()
    question, oncall = fabric(cluster), credential(part, cluster, "oncall", "reader")
    script = credential(part, cluster, "script", "reader")
    program, written, saved, busy = Program(part, cluster.admin, "steady"), [], {}, set()

    def busy_headers(node, status, reply):
        if status == 503 and "fabricwise-busy" in LAST.headers:
            busy.add(node)
            claim("P100", "a busy node says Retry-After", "retry-after" in LAST.headers, reply)
        elif status == 503:
            claim(
                "P100",
                "a 503 for load says fabricwise-busy",
                "busy" not in str(reply) and "overload" not in str(reply),
                reply,
            )

    def load(device, node):
        seq = saved.setdefault(device, 0)
        pieces = json.dumps(
            note(
                device, 1, "SEQ", saved.setdefault((device, seq), now() - SECOND), "x" * 100, "SEQ"
            )
        ).split('"SEQ"')
        status, text, _ = cluster.client.send(
            node,
            "/v1/records",
            "\n".join(str(n).join(pieces) for n in range(seq + 1, seq + 5001)).encode(),
            70,
        )
        busy_headers(node, status, text)
        saved[device] += 5000 * (status == 200)
        time.sleep(0.3 * (status != 200))

    def read(node):
        device = f"bulk-{random.randrange(30)}"
        route, query = random.choice(
            [
                ("export", {"device": device}),
                (
                    "tuples",
                    {"device": device, "relation": "r", "limit": 20_000, "until": iso(loaded)},
                ),
                ("losses", {"since": "2d"}),
                ("why", question),
                ("why", question),
            ]
        )
        began = now()
        status, text, _ = script.send(node, f"/v1/{route}?{urlencode(query)}", timeout=70)
        claim(
            "P101", "no request takes over 60 s", now() - began < 62 * SECOND, f"{route} {status}"
        )
        busy_headers(node, status, text[:200])
        time.sleep(0.3 * (status != 200))

    def why(promises, words):
        began = now()
        for node in random.sample("abc", 2):  # as the commands do
            status, answer = get(cluster, node, "why", question, 30, who=oncall)
            if status == 200:
                break
        claim(
            promises,
            f"a question is answered within 10 s {words}",
            status == 200 and now() - began < 10.5 * SECOND,
            f"{status} {(now() - began) / SECOND} s {answer.get('error')}",
        )

    def change(promises, words, limit):
        began = now()
        written.extend(program.write("steady", 20))
        claim(
            promises,
            f"a change is acknowledged within {limit} s {words}",
            program.do("flush", seconds=40) and now() - began < limit * SECOND,
            f"{(now() - began) / SECOND} s",
        )

    for _ in range(30):
        get(cluster, random.choice("abc"), "why", question, who=oncall)
    for words, asked, taken, work in (
        (
            "in a flood of loads",
            "P96",
            "P97",
            [lambda n=n: load(f"bulk-{n}", "abc"[n % 3]) for n in range(45)],
        ),
        (
            "in another credential's flood of reads",
            "P99 P101",
            "P101 P97",
            [lambda n=n: read("abc"[n % 3]) for n in range(150)],
        ),
    ):
        stop, loaded = threading.Event(), now() - 15 * SECOND
        threads = [loop(stop, w) for w in work] + [
            loop(stop, lambda: why(asked, words), 0.2),
            loop(stop, lambda: change(taken, words, 5), 0.2),
        ]
        time.sleep(18), end(stop, threads), time.sleep(10)
        for _ in range(5):
            change("P103", "10 s after a flood", 1)
    need(lambda: busy, "a refusal for load", 0)
    claim("P104 P15", "no node has ended", not cluster.ended(), cluster.ended())
    claim("P103", "all nodes catch up", wait_for(cluster.well, 60))
    status = ask(cluster, "a", "status")
    for node in status["nodes"]:
        if node["name"] in busy:
            gave_way = node.get("load", {}).get("overloads", {})
            claim(
                "P102",
                "status says what was refused",
                any(k.startswith("refused") and v for k, v in gave_way.items()),
                node,
            )
            claim(
                "P102",
                "the metrics say so too",
                any(
                    "overloads_total" in row and "refused" in row and float(row.split()[-1])
                    for row in cluster.client.send(node["name"], "/metrics")[1].splitlines()
                    if row[:1] != "#"
                ),
                node["name"],
            )
    counts = {d["device"]: d["records"] for d in status["devices"]}
    claim(
        "P103 P15",
        "every acknowledged record is there",
        all(counts.get(d, 0) >= n for d, n in saved.items() if isinstance(d, str))
        and counts["steady"] >= len(written),
        counts,
    )


@alone
def agent_waits(part):
    cluster = deploy(part, "abcd").up()
    devices = [f"dev-{n}" for n in range(12)]
    program, written = Program(part, cluster.admin, *devices), defaultdict(list)

    def changes(words, seconds, limit=1):
        deadline = time.monotonic() + seconds
        while time.monotonic() < deadline:
            began = now()
            for device in devices:
                written[device] += program.write(device, 3)
            saved = program.do("flush", seconds=20)
            if limit:
                claim(
                    "P107",
                    f"changes are acknowledged within {limit} s",
                    saved and now() - began < limit * SECOND,
                    f"{words}: {(now() - began) / SECOND} s",
                )
            time.sleep(0.1)

    changes("warming", 4, 0)
    (
        cluster.signal("a", signal.SIGSTOP),
        changes("a paused", 3),
        cluster.signal("a", signal.SIGCONT),
        need(cluster.well, "a"),
    )
    (
        cluster.machines["b"].set_sync_delay(2),
        changes("b slow", 3),
        cluster.machines["b"].set_sync_delay(0),
        need(cluster.well, "b"),
    )
    cluster.stop("c"), changes("c dead", 3), cluster.up("c")
    (
        part.network.cut("agent", "both", others="abc"),
        changes("only d is reached", 10, 5),
        part.network.heal("agent"),
    )

    def links(*inside):
        return subprocess.check_output(
            [*inside, "ss", "-Htn", "state", "established"], text=True
        ).splitlines()

    claim(
        "P109",
        "an agent has at most 14 connections",
        wait_for(lambda: len(links(*part.network.inside("agent"))) <= 14, 5),
    )
    need(lambda: program.do("flush"), "a flush", 0)
    part.network.cut("agent", "both")

    def left():
        return [
            row
            for n in "abcd"
            for row in links(*part.network.inside(n))
            if part.network.hosts["agent"] + ":" in row or part.network.hosts["agent"] + "]" in row
        ]

    need(left, "the agent's connections", 0)
    claim(
        "P109",
        "a vanished agent's links close within 25 s, and 3 of grace",
        wait_for(lambda: not left(), 28),
        left()[:2],
    )
    for device, records in written.items():
        shown = [
            row["value"]["n"] for row in export(cluster, "c", device) or [] if row["op"] == "insert"
        ]
        claim(
            "P107 P61", "all that was flushed is there", shown == [n for _, n, _ in records], device
        )


@part
def agent_gaps(part):
    """Counts through slow disks and a small memory; a frozen agent; roles on direct links."""
    cluster = deploy(part, "abc").up()
    book = Book(cluster)
    book.save([*book.racks(now() - 60 * SECOND), progress("inventory", now())])
    (home := part.folder / "machine-agent").mkdir()
    machine, job = Machine(home), part.job
    part.job = lambda *a, **k: job(*a, env=os.environ | machine.environment(), **k)
    program = Program(
        part, cluster.admin, "tor-1", "tor-2", "app", memory=1 << 20, when_full="REFUSE"
    )
    part.job, sent, stop = job, defaultdict(int), threading.Event()

    def count():
        sent[program.do("sent", "tor-1", count=7) // SECOND] += 7

    threads = [
        loop(stop, count, 0.1),
        loop(stop, lambda: book.post([book.progress("inventory", now())]), 0.5),
    ]
    time.sleep(4)
    for name in "abc":
        cluster.machines[name].set_sync_delay(1.5)
    for _ in range(12):
        program.write("app", 400, pad=500), time.sleep(1)
    for name in "abc":
        cluster.machines[name].set_sync_delay(0)
    (
        time.sleep(8),
        end(stop, threads),
        program.do("flush"),
        time.sleep(3),
        book.post([book.progress("inventory", now())]),
    )
    for second in sorted(sent)[1:-1]:
        answer = ask(
            cluster,
            random.choice("abc"),
            "traffic",
            src=1,
            dst=2,
            since=iso(second * SECOND),
            until=iso((second + 1) * SECOND),
        )
        if answer.get("complete"):
            got = sum(s["sent"] for s in answer["spans"] if micros(s["from"]) // SECOND == second)
            claim(
                "P98",
                "complete traffic has all that was counted",
                got == sent[second],
                f"{iso(second * SECOND)}: {got} of {sent[second]}",
            )
    claim(
        "P110",
        "a call for too large a record throws",
        program.attempt("value", "tor-2", text="x" * 300_000) is None,
    )
    claim("P110", "the device goes on", program.write("tor-2") and program.do("flush"))
    program.process.send_signal(signal.SIGSTOP), time.sleep(0.2)
    frozen = now()
    time.sleep(5)
    machine._nanos[0] = machine._nanos[1] = -5 * 10**9
    call = program.begin_write("tor-2")
    woke = now()
    program.process.send_signal(signal.SIGCONT)
    id = call()[0][0]
    time.sleep(3), program.do("flush")
    for node in "abc":
        for t in range(frozen + SECOND // 2, woke - SECOND // 2, SECOND):
            claim(
                "P112",
                "no complete list has a change before it was made",
                id not in (listed(cluster, node, "tor-2", until=t) or []),
                f"{node} {iso(t)}",
            )
        claim(
            "P112",
            "a later list has it",
            wait_for(lambda: id in (listed(cluster, node, "tor-2") or []), 10),
            node,
        )
    credential(part, cluster, "edge", "device", "--devices", "edge-*")
    edge = Program(part, part.folder / "edge", "edge-1", open_timeout=5)
    claim(
        "P106",
        "a direct link writes no other's device",
        edge.attempt("open", "core-1") is None and not export(cluster, "a", "core-1"),
    )
    need(lambda: edge.write("edge-1") and edge.do("flush"), "a flush", 0)
    must("credential", "revoke", "edge", "--cluster", cluster.admin), time.sleep(3)
    edge.attempt("write", "edge-1", first=1, count=1)
    claim("P106", "an open link is revoked", not edge.attempt("flush", seconds=4))


@alone
def catch_up(part):
    """K26 and K27, scaled down. A node is dead for 40 s under load, and returns to slow syncs."""
    cluster = deploy(part, "abc", heap=1024).up()
    devices = [f"dev-{n}" for n in range(8)]
    program, stop, waits, counts = (
        Program(part, cluster.admin, *devices),
        threading.Event(),
        [],
        defaultdict(int),
    )

    def write(device):
        began = now()
        counts[device] += len(program.write(device, 500, pad=200, keys=5000))
        program.do("flush", seconds=60)
        waits.append((began, (now() - began) / SECOND))
        time.sleep(max(0, 0.4 - waits[-1][1]))

    def slow_syncs():  # a passing delay, as in K27
        for delay in (0.15, 0):
            (
                cluster.machines["a"].set_sync_delay(delay),
                cluster.machines["b"].set_sync_delay(delay),
                time.sleep(1.5),
            )

    threads = [loop(stop, lambda d=d: write(d)) for d in devices]
    time.sleep(8), cluster.stop("c"), time.sleep(40)
    back, calm = now(), threading.Event()
    cluster.start("c")
    delays = loop(calm, slow_syncs)
    ready = wait_for(lambda: cluster.ready("c"), 120)
    took = (now() - back) / SECOND
    end(calm, [delays])
    claim(
        "P103 P153",
        "a node that was dead for 40 s is ready within 30 s",
        ready and took < 30,
        f"{took} s",
    )
    (
        cluster.signal("a", signal.SIGSTOP),
        time.sleep(5),
        cluster.signal("a", signal.SIGCONT),
        end(stop, threads),
    )
    worst = max(wait for began, wait in waits if began > back)
    print(
        f"  catch_up: {sum(counts.values())} records, ready after {took:.1f} s, "
        f"worst acknowledgement {worst:.2f} s",
        flush=True,
    )
    claim(
        "P103 P107",
        "no acknowledgement waits 2 s after the return, or in the next pause",
        worst < 2,
        f"{worst} s",
    )
    cluster.stop("a")

    def kept():
        return {d["device"]: d["records"] for d in ask(cluster, "c", "status").get("devices", [])}

    claim("P153", "it has every record", wait_for(lambda: kept() == counts, 20), kept())
