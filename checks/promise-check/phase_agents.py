"""A program that links the agent is cut off, killed, overfilled and replaced."""

import json
import random
import shutil
import signal
import time
from collections import Counter
from contextlib import contextmanager, suppress

from faults import empty
from history import line_id
from program import MACHINE, Failed, Program
from quiet import Book, ask, in_parts, need, whole_export
from record import SECOND, iso, micros, now, wait_for


@contextmanager
def cut_off(part):
    part.network.cut(MACHINE, "both")
    try:
        yield
    finally:
        part.network.heal(MACHINE)


def values(lines):
    return {line_id(line): line["value"].get("n") for line in lines if line["op"] == "insert"}


def lacking(cluster, device, written):
    shown = values(whole_export(cluster, device))
    return [name for name, n, _ in written if shown.get(name) != n]


def marks(lines):
    return {line["incarnation"]: micros(line["time"]) for line in lines if line["op"] == "progress"}


def known_at(cluster, device, t):
    return ask(cluster, "a", "tuples", device=device, relation="r", until=iso(t), limit=1).get(
        "complete"
    )


def spool_rounds(part):
    """Each process works, is cut off, and is killed or closed.

    Some die while they send what was left.
    """
    cluster, rng, spool = part.deploy("abc").up(), random.Random(part.seed), part.folder / "spool"
    book, began, devices = Book(cluster), now(), ["tor-1", "tor-2", "app"]
    book.save(book.racks(began - 5 * SECOND))
    written, due, acknowledged, counted = [], set(), set(), Counter()

    def work(program, seconds):
        end = now() + seconds * SECOND
        while now() < end:
            written.extend(
                program.write(
                    rng.choice(devices), rng.choice([1, 5, 200]), keys=50, pad=rng.choice([0, 300])
                )
            )
            packets = rng.randint(1, 100)
            counted[program.do("sent", "tor-1", count=packets) // SECOND] += packets
            time.sleep(0.03)

    for ending in rng.sample(["kill", "kill", "kill", "kill", "close"], 5):
        program, first = (
            Program(part, cluster.admin, *devices, spool=spool, memory=rng.choice([2, 64]) << 20),
            len(written),
        )
        for device in devices:
            program.do("restated", device)
        work(program, 2)
        with cut_off(part):
            work(program, rng.uniform(3, 5))
            last = {device: program.do("state", device)["acknowledged"] for device in devices}
            old = program.do("now") - (2 * SECOND if ending == "kill" else 0)
            if ending == "close":
                program.do("close")
            program.kill()
        due |= {name for name, _, t in written[first:] if t <= old}
        acknowledged |= {
            name
            for name, _, _ in written[first:]
            if int(name.split("/")[2]) <= last[name.split("/")[0]]
        }
        if rng.random() < 0.6:
            node, brief = rng.choice("abc"), Program(part, cluster.admin, spool=spool)
            time.sleep(rng.uniform(0, 1.5))
            cluster.stop(node)
            brief.kill()
            cluster.up(node)
    program = Program(part, cluster.admin, spool=spool)
    part.fact("P19", "flush is true once the spool is sent", True, program.do("flush"))
    part.fact(
        "P19",
        "files that stay in a spool that was sent",
        [],
        [path.name for path in spool.glob("*.spool*")],
    )

    lines = {device: whole_export(cluster, device) for device in devices}
    shown = {name: n for device in devices for name, n in values(lines[device]).items()}
    lost = [(name, t) for name, n, t in written if shown.get(name) != n]
    gone = {name for name, _ in lost}
    part.run.record.add("tally", acknowledged=len(acknowledged), missing=len(acknowledged & gone))
    part.fact(
        ["P1", "P61"],
        f"records through acknowledgedSeq that are missing (of {len(acknowledged)})",
        0,
        len(acknowledged & gone),
    )
    part.fact(
        "P19",
        f"spooled records that are missing (of {len(due - acknowledged)})",
        0,
        len(due & gone),
    )
    part.fact(
        "P6", "records that nobody wrote", 0, len(shown.keys() - {name for name, _, _ in written})
    )
    ends = {
        f"{device}/{number}": t for device in devices for number, t in marks(lines[device]).items()
    }
    passed = [name for name, t in lost if ends.get(name.rsplit("/", 1)[0], 0) >= t]
    part.fact(["P14", "P65"], f"lost records that a mark passes (of {len(lost)})", [], passed[:3])
    denied = [
        name
        for name, t in rng.sample(lost, min(30, len(lost)))
        if known_at(cluster, name.split("/")[0], t)
    ]
    part.fact("P18", "lost records whose time is called known", [], denied[:3])
    book.save([book.progress("inventory", now())])
    check_counts(part, cluster, counted)


def check_counts(part, cluster, counted):
    """A second's traffic is what was counted, or is not complete.

    Counts close 0.3 s after their second.
    """
    for words, beyond in (("after", 400_000), ("at", 0)):
        wrong, complete = [], 0
        for second in range(min(counted), max(counted) + 1):
            since, until = second * SECOND, (second + 1) * SECOND + beyond
            traffic = ask(
                cluster,
                "abc"[second % 3],
                "traffic",
                src=1,
                dst=2,
                since=iso(since),
                until=iso(until),
            )
            if (
                traffic.get("complete")
                and not traffic["gaps"]
                and micros(traffic["window"]["until"]) == until
            ):
                complete += 1
                sent = sum(
                    span["sent"] for span in traffic["spans"] if micros(span["from"]) == since
                )
                wrong += [f"{iso(since)}: {sent} for {counted[second]}"] * (sent != counted[second])
        part.fact(
            "P68",
            f"wrong seconds of traffic, in windows that end {words} their edge (of {complete})",
            [],
            wrong[:3],
        )
        part.fact("P68", "some seconds of traffic are complete", True, complete > 5)


def spool_damage(part):
    """One bit of the last spool file flips."""
    cluster, spool = part.deploy("abc").up(), part.folder / "spool"
    program = Program(part, cluster.admin, "app", spool=spool, spool_bytes=8 << 20)
    with cut_off(part):
        written = []
        for _ in range(4):
            written += program.write("app", 1500, pad=200)
            time.sleep(1.5)
        program.kill()
    files = sorted(spool.glob("*.spool*"))
    need(lambda: len(files) > 2, "three spool files", 0)
    damaged = bytearray(files[-2].read_bytes())
    damaged[-10] ^= 1
    files[-2].write_bytes(damaged)
    program = Program(part, cluster.admin, spool=spool)
    program.do("flush")
    part.fact(
        "P19",
        "records before a flipped bit in the spool that are missing",
        0,
        len(lacking(cluster, "app", written[:1500])),
    )


def vouching(part):
    """Marks stop where the writer's word does: with a spool, and after an open that timed out."""
    cluster, spool = part.deploy("abc").up(), part.folder / "spool"
    program = Program(part, cluster.admin, spool=spool, open_timeout=5)
    need(lambda: program.attempt("open", "tor"), "the device to open")
    with cut_off(part):
        need(lambda: program.attempt("open", "unopened") is None, "an open to time out", 0)
    vouched = program.do("now")
    program.do("vouch", "tor", time=vouched)
    time.sleep(4)
    part.fact(
        "P65",
        "a device whose open timed out is known",
        False,
        bool(known_at(cluster, "unopened", now() - SECOND)),
    )
    part.fact(
        "P65",
        "a live mark passes vouchThrough",
        False,
        marks(whole_export(cluster, "tor"))[1] > vouched,
    )
    with cut_off(part):
        for _ in range(3):
            program.write("tor", 4000, pad=100)
            time.sleep(1.5)
        program.kill()
    Program(part, cluster.admin, spool=spool).do("flush")
    part.fact(
        "P65",
        "a spool's mark passes vouchThrough",
        False,
        marks(whole_export(cluster, "tor"))[1] > vouched,
    )


def full_memory(part):
    """Each policy, while the agent is cut off."""
    cluster = part.deploy("abc").up()
    for policy in ("BLOCK", "REFUSE", "DROP"):
        program = Program(part, cluster.admin, policy, memory=1 << 20, when_full=policy)
        with cut_off(part):
            writing = program.begin_write(policy, 1900, pad=8000, keys=1500)
            time.sleep(3)
            numbered = program.do("state", policy)["last"]
        written, flushed = writing(), program.do("flush", seconds=60)
        if policy == "DROP":
            program.kill()
            live = {
                line["key"]["k"]: line["value"]["n"]
                for line in whole_export(cluster, policy)
                if line["op"] == "insert"
            }
            stale = sum(
                live.get(key) != n for key, n in {n % 1500: n for _, n, _ in written}.items()
            )
            part.fact(
                "P61", "under DROP, keys that are not saved after a true flush", 0, stale * flushed
            )
        else:
            expected = [True, 1900 if policy == "BLOCK" else numbered, True, 0]
            got = [numbered < 1900, len(written), flushed, len(lacking(cluster, policy, written))]
            part.fact(
                "P66",
                f"{policy}: memory filled, records taken, flush, records missing",
                expected,
                got,
            )


def dropped_changes(part):
    """A dropped change is restated with the cause that it had.

    A listener's bug harms no other device.
    """
    cluster = part.deploy("abc").up()
    repo = Program(part, cluster.admin, "repo", machine="other")
    program = Program(part, cluster.admin, "tor", "app", memory=1 << 18, when_full="DROP")
    cause = repo.write("repo", keys=1)[0][0]
    with cut_off(part):
        written = program.write("tor", 600, pad=1000, keys=20)
        program.do("cite", "tor", other="repo")
        time.sleep(0.5)
        repo.write("repo", keys=1)
        dropped_at = program.do("now")
    time.sleep(5)
    program.do("flush")
    live = ask(cluster, "a", "tuples", device="tor", relation="r")
    got = [live.get("complete"), sorted(record["value"]["n"] for record in live.get("records", []))]
    part.fact(
        "P66",
        "after drops, each key's last change is restated",
        [True, [n for _, n, _ in written[-20:]]],
        got,
    )
    part.fact(
        "P18", "the time of a drop is called known", False, known_at(cluster, "tor", dropped_at)
    )
    tree = ask(cluster, "a", "explain", device="tor", relation="copy", key={"k": 0})
    cited = (
        [vertex["id"] for vertex in tree["vertices"] if vertex["device"] == "repo"]
        if tree["complete"]
        else [cause]
    )
    part.fact(["P10", "P66"], "a restated change cites the version that it had", [cause], cited)

    program.do("faulty_listener", "tor")
    with cut_off(part):
        program.write("tor", 600, pad=1000, keys=20)
    time.sleep(5)
    part.fact(
        "P62",
        "another device stops when a listener throws",
        False,
        program.do("state", "app")["stopped"],
    )


def closing(part):
    """Without a spool, what is unsaved at the close is lost, and flush must say so."""
    cluster = part.deploy("abc").up()
    program = Program(part, cluster.admin, "app")
    with cut_off(part):
        written = program.write("app", 100)
        part.fact("P61", "flush is true while cut off", False, program.do("flush", seconds=1))
        program.do("close")
        flushed = program.attempt("flush", seconds=1)
        program.kill()
    part.fact(
        "P61",
        "records that are missing after a true flush of a closed agent",
        0,
        len(lacking(cluster, "app", written)) if flushed else 0,
    )


def passing_errors(part):
    """The credential is replaced by hand while the agent tries to reach a dead node.

    Then its cable is slow.
    """
    cluster, folder = part.deploy("abc").up(), part.folder / "writer"
    cluster.run(
        "credential", "issue", "writer", "--role", "device", "--devices", "*", "--out", folder
    )
    program = Program(part, folder, "app")
    cluster.stop("c")
    time.sleep(1)
    shutil.move(folder / "credential.pem", folder / "credential.old")
    time.sleep(1.5)
    shutil.copy(folder / "credential.old", folder / "credential.pem")
    time.sleep(2)
    written = program.write("app", 10)
    program.do("flush", seconds=10)
    part.fact(
        "P62",
        "records saved after credential.pem was away for a moment",
        10,
        len(written) - len(lacking(cluster, "app", written)),
    )
    program.kill()
    cluster.up("c")

    program = Program(part, cluster.admin, "far")
    part.network.limit(MACHINE, "1500kbit")
    try:
        program.write("far", 2000, pad=1000)
        part.fact(
            "P62",
            "2 MB are saved over 1.5 Mbit/s within 45 s",
            True,
            program.do("flush", seconds=45),
        )
    finally:
        part.network.limit(MACHINE, None)


def too_many_relations(part):
    cluster = part.deploy("abc").up()
    program = Program(part, cluster.admin, "odd", "tor", memory=2 << 20)
    program.begin_write("odd", 50_000, relations=1100)
    time.sleep(6)
    written = []
    with suppress(Failed):
        written = program.begin_write("tor")(15)
    part.fact(
        "P62", "a device records while another is past the limit of relations", 1, len(written)
    )


def takeover(part):
    """A second process opens a name that the first still uses. Then two start at one set time."""
    cluster = part.deploy("abc").up()
    old = Program(part, cluster.admin, "app")
    written = old.write("app", 5)
    old.do("flush")
    new = Program(part, cluster.admin, "app", machine="other")
    written += old.write("app", 5)
    part.fact(
        "P63", "the old writer stops", True, wait_for(lambda: old.do("state", "app")["stopped"], 10)
    )
    part.fact("P63", "the new writer's incarnation", 2, new.incarnations["app"])
    if old.attempt("open", "app"):
        old.write("app")
    flushed = old.do("flush", seconds=5)
    time.sleep(2)
    part.fact(
        "P63",
        "the new writer stops when the old one asks for its device again",
        False,
        new.do("state", "app")["stopped"],
    )
    part.fact(
        "P61",
        "records of a superseded writer that are missing after a true flush",
        0,
        len(lacking(cluster, "app", written)) * flushed,
    )

    start, incarnations = now() - 3600 * SECOND, []
    for _ in range(2):
        program = Program(part, cluster.admin, start=start)
        if incarnation := program.attempt("open", "repo"):
            incarnations.append(incarnation)
            program.do("live")
        program.do("close")
    part.fact(
        "P63",
        "two processes with one starting time share an incarnation",
        False,
        incarnations == [1, 1],
    )


def odd_values(part):
    """A call either throws, or its value is saved as it is and the device goes on."""
    cluster = part.deploy("abc").up()
    program, wrong = Program(part, cluster.admin), []
    texts = [
        "",
        "10.0.0.0/8",
        "2001:DB8::/32",
        "007",
        "-0",
        "tor-0017",
        "9" * 30,
        "é\u0000\n😀",
        "ab\ud83d",
    ]
    documents = ["0.25", "1.0E-4", "null", '{"b":1,"a":2}', "1" + "0" * 30]
    for number, (text, is_json) in enumerate(
        [(t, False) for t in texts] + [(d, True) for d in documents]
    ):
        program.do("open", device := f"value-{number}")
        if program.attempt("value", device, text=text, json=is_json):
            program.write(device)
            program.do("flush", seconds=5)
            got = [
                line["value"].get("v", "next")
                for line in whole_export(cluster, device)
                if "seq" in line
            ]
            wrong += [ascii(text)] * (got != [json.loads(text) if is_json else text, "next"])
    part.fact("P64", "values that the agent took, and did not save as they were", [], wrong)

    book, wrong = Book(cluster), []
    for number, text in enumerate(
        [*documents, "1.2345678E7", "1e400", "-0.0", "[[],{}]", '"\\u0000"', "-9223372036854775808"]
    ):
        line = json.dumps(
            book.line(device := f"json-{number}", now(), {"k": 1}, {"v": "HERE"})
        ).replace('"HERE"', text)
        saved = cluster.client.send("a", "/v1/records", line.encode())[0] == 200
        wrong += [text] * (
            not saved or whole_export(cluster, device)[0]["value"]["v"] != json.loads(text)
        )
    part.fact("P64", "JSON values that a record cannot hold", [], wrong)


def history_waits(part):
    """An hour of counts is loaded under BLOCK, while two nodes pause."""
    cluster, start = part.deploy("abc").up(), (now() // SECOND - 7200) * SECOND
    program = Program(part, cluster.admin, "tor-1", start=start, memory=1 << 20)
    for node in "ab":
        cluster.signal(node, signal.SIGSTOP)
    loading = program.begin(
        "history", "tor-1", since=start, until=start + 3600 * SECOND, step=SECOND, racks=1000
    )
    time.sleep(4)
    for node in "ab":
        cluster.signal(node, signal.SIGCONT)
    loading()
    program.do("advance", time=start + 3700 * SECOND)
    program.do("flush")
    part.fact(
        "P66",
        "seconds of counts that history under BLOCK dropped",
        0,
        program.do("stats")["gapMicros"] // SECOND,
    )


def two_lost_disks(part):
    """The only two copies of some records are lost."""
    cluster = part.deploy("abc").up()
    program = Program(part, cluster.admin, "app")
    early = program.write("app", 50)
    program.do("flush")
    time.sleep(1)
    cluster.stop("c")
    late = program.write("app", 50)
    program.do("flush")
    cluster.stop("a", "b")
    for node in "ab":
        empty(cluster.data(node))
    cluster.up()
    part.fact(
        "P67",
        "the device goes on as incarnation 2",
        True,
        wait_for(lambda: program.do("state", "app")["restarted_as"] == 2, 40),
    )
    again = program.write("app", 50)
    program.do("restated", "app")
    part.fact("P61", "the first flush after a loss is true", False, program.do("flush"))
    got = [
        program.do("flush"),
        len(lacking(cluster, "app", early + again)),
        known_at(cluster, "app", late[-1][2]),
    ]
    part.fact(
        "P67",
        "flush, records missing, and whether the lost time is called known",
        [True, 0, False],
        got,
    )


def spools(run):
    in_parts(run, spool_rounds, spool_damage, vouching, closing, two_lost_disks)


def agents(run):
    in_parts(
        run,
        full_memory,
        dropped_changes,
        passing_errors,
        too_many_relations,
        takeover,
        odd_values,
        history_waits,
    )
