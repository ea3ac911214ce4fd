"""Frozen clocks, old disks, sweeps, restores and credentials."""

import random
import shutil
import signal
import threading
import time

import client
from client import LAST
from cluster import must
from faults import empty
from parts import (
    SWEEPING,
    boot,
    claim,
    credential,
    deploy,
    end,
    equip,
    freeze,
    get,
    loop,
    part,
    post,
)
from phase_store import listed
from program import Program
from quiet import DAY, Book, ask, export, has_expired, need, progress
from record import SECOND, background, iso, micros, now, wait_for


def note(device, incarnation, seq, t, text, key=0, **more):
    line = {
        "device": device,
        "incarnation": incarnation,
        "seq": seq,
        "time": iso(t),
        "op": "insert",
    }
    return line | {"relation": "r", "key": {"k": key}, "value": {"text": text}} | more


@part
def frozen(part):
    freezes(
        part,
        [
            ("a", True, "", 6),
            ("ab", True, "", 6),
            ("abc", False, "", 6),
            ("abc", True, "", 6),
            ("ab", False, "c", 6),
        ],
    )


@part
def frozen_long(part):
    """So long that the others have closed their connections."""
    freezes(part, [("ab", True, "", 32), ("a", True, "", 32)])


def freezes(part, cases):
    """K5. Requests wait in the sockets of frozen nodes, and others follow as they resume."""
    cluster = deploy(part, "abc", zones={"a": "east", "b": "east", "c": "west"}).up()
    book = Book(cluster)
    book.save([*book.racks(now() - 60 * SECOND), progress("inventory", now())])
    for names, wall_too, dead, seconds in cases:
        clocks = "with" if wall_too else "without"
        words = f"{names} frozen for {seconds} s {clocks} wall clocks, dead: {dead}"
        device = "d" + str(now())
        book.save([book.line(device, now(), {"k": 1}), progress(device, now())])
        cluster.stop(*dead), time.sleep(1)
        stop, threads, known = threading.Event(), [], [names != "abc" or not wall_too]

        def probe(node, route, query):
            asked, may_judge = now(), known[0]
            status, answer = get(cluster, node, route, query, timeout=25)
            if status == 200 and may_judge and "fabricwise-cut-off" not in LAST.headers:
                stated = micros(answer.get("time") or answer["window"]["until"])
                if route == "status":
                    claim(
                        "P92",
                        "status is as of now",
                        stated > asked - 2 * SECOND,
                        f"{words}: {node} is {(asked - stated) / SECOND} s behind",
                    )
                    hidden = [
                        d for d in answer["devices"] if d["device"] == device and not d["lagging"]
                    ]
                    claim("P92 P12", "a silent device is lagging", not hidden, f"{words}: {node}")
                else:
                    claim(
                        "P92",
                        "no list about now is complete and old",
                        not answer["complete"] or stated > asked - 5 * SECOND,
                        f"{words}: {node} {query}",
                    )

        def begin():
            for node in set("abc") - set(dead):
                for route, more in (("status", None), ("tuples", {}), ("tuples", {"until": "1s"})):
                    query = {} if more is None else {"device": device, "relation": "r"} | more
                    threads.append(loop(stop, lambda a=(node, route, query): probe(*a), 0.05))
            time.sleep(0.3)

        freeze(cluster, names, seconds, wall_too, begin)
        time.sleep(3)
        for name in names:
            cluster.machines[name].set_wall_clock(0)
        known[0] = True
        status, reply = post(cluster, names[0], [note("w" + device, 1, 1, now(), "")])
        claim(
            "P33 P16",
            "a line of the true time is not called bad",
            not reply.get("refusal", {}).get("bad"),
            f"{words}: {reply}",
        )
        time.sleep(7)
        end(stop, threads)
        cluster.start(*dead)

        def fresh():
            return all(
                (micros(ask(cluster, n, "status").get("time")) or 0) > now() - 2 * SECOND
                for n in "abc"
            )

        claim(
            "P92 P31",
            "every node has the time again",
            wait_for(lambda: cluster.well() and fresh(), 40),
            words,
        )
    asked = now()
    answer = get(
        cluster,
        "a",
        "tuples",
        {"device": device, "relation": "r", "since": "60s", "until": "20s"},
        headers={"fabricwise-held-ms": "7000"},
    )[1]
    claim(
        "P105",
        "ages count from before the request was held",
        abs(micros(answer["window"]["until"]) - asked + 27 * SECOND) < 1.5 * SECOND,
        answer["window"],
    )


@part
def old_disks(part):
    """Only a and b hold a record. a goes back in time while b is away, and a rival comes."""
    cluster = deploy(part, "abc").up()
    for how in ("empty", "copied", "snapshot"):
        t, device = now() - SECOND, f"dev-{how}"
        Book(cluster).save([first := note(device, 1, 1, t, "first"), progress(device, t)])
        cluster.stop("a", how=signal.SIGTERM)
        shutil.copytree(cluster.data("a"), copy := cluster.host("a") / how)
        cluster.up("a").stop("c")
        Book(cluster).save([first, note(device, 1, 2, t + 2, "true", 2), progress(device, t + 4)])
        cluster.stop("a", "b")
        if how == "snapshot":
            boot(cluster, "a")
        else:
            empty(cluster.data("a"))
        if how != "empty":
            put_back(copy, cluster.data("a"))
        cluster.start("a", "c")
        need(lambda: all(cluster.client.send(n, "/live")[0] == 200 for n in "ac"), "a and c")
        deadline = time.monotonic() + 8
        while time.monotonic() < deadline:
            for node in "ac":
                claim(
                    "P91",
                    "rival content is not acknowledged",
                    post(cluster, node, [note(device, 1, 2, t + 2, "rival", 3)])[0] != 200,
                    how,
                )
                claim(
                    "P94",
                    "a progress line does not pass an absent record",
                    post(cluster, node, [progress(device, now(), after_seq=2)])[0] != 200,
                    how,
                )
                claim(
                    "P91",
                    "no complete list lacks the record",
                    listed(cluster, node, device, until=t + 3) != [f"{device}/1/1"],
                    how,
                )
        cluster.up("b")

        def texts(n):
            return [
                row["value"]["text"] for row in export(cluster, n, device) or [] if "seq" in row
            ]

        claim(
            "P91 P153",
            "all nodes end with the true record",
            wait_for(lambda: all(texts(n) == ["first", "true"] for n in "abc"), 30),
            how,
        )
    t = now() - SECOND
    Book(cluster).save([first := note("lost", 1, 1, t, "first"), progress("lost", t)])
    time.sleep(3), cluster.stop("c")
    Book(cluster).save([first, second := note("lost", 1, 2, t + 2, "true", 2)])
    cluster.stop("a", "b"), empty(cluster.data("a")), empty(cluster.data("b")), cluster.up()
    for node in "abc":
        claim(
            "P94",
            "a progress line does not pass a lost record",
            post(cluster, node, [progress("lost", now(), after_seq=2)])[0] != 200,
            node,
        )
    claim(
        "P94",
        "it is taken behind its last record",
        wait_for(lambda: post(cluster, "a", [second, progress("lost", now())])[0] == 200, 20),
    )


def diverge(part):
    """a and b acknowledge one version. a goes back to a snapshot, and takes another with c."""
    cluster, t = deploy(part, "abc", replace_after=30).up(), now() - 60 * SECOND
    Book(cluster).save([first := note("dev", 1, 1, t, "first")])
    time.sleep(2), cluster.stop("c")
    folders = {"data": cluster.data("a"), "run": cluster.folder / "machine-a" / "run"}
    snapshot = cluster.folder / "snapshot"
    freeze(
        cluster,
        "a",
        0,
        False,
        lambda: [shutil.copytree(path, snapshot / name) for name, path in folders.items()],
    )
    Book(cluster).save([first, note("dev", 1, 2, t + 2, "one version", 2)])
    time.sleep(3), cluster.stop("a", "b")
    for name, path in folders.items():
        put_back(snapshot / name, path)
    cluster.start("a", "c")
    rivals = [note("dev", 1, seq, t + seq, "another version", seq) for seq in range(2, 6)]
    need(lambda: post(cluster, "c", rivals)[0] == 200, "the other version to be taken", 90)
    return cluster


def put_back(snapshot, folder):
    """In place, so that the files are the same ones."""
    for path in sorted(folder.rglob("*"), reverse=True):
        if path.is_file() and not (snapshot / path.relative_to(folder)).exists():
            path.unlink()
    shutil.copytree(snapshot, folder, dirs_exist_ok=True)


def shows(cluster, node):
    answer = ask(cluster, node, "explain", id="dev/1/2")
    return [v["value"]["text"] for v in answer.get("vertices", [])] or answer.get("missing")


def claim_split(cluster, when):
    left_out = [{"device": "dev", "reason": "unreachable"}]
    nodes = list(cluster.processes)
    found = wait_for(lambda: all(shows(cluster, node) == left_out for node in nodes), 60)
    claim("P6", f"no node shows a split device {when}", found, [shows(cluster, n) for n in nodes])
    told = wait_for(lambda: "For dev it has other" in str(ask(cluster, "a", "status")), 10)
    claim("P6", f"status reports the split {when}", told)


def claim_choice(cluster):
    cluster.stop("b"), empty(cluster.data("b")), cluster.up("b")
    nodes = list(cluster.processes)
    back = wait_for(lambda: all(shows(cluster, n) == ["another version"] for n in nodes), 60)
    claim("P6", "emptying the odd node ends a split", back, [shows(cluster, n) for n in nodes])


@part
def split(part):
    """L9024. The node with the other version returns."""
    cluster = diverge(part)
    cluster.start("b")
    claim_split(cluster, "once its nodes have met")
    cluster.stop(*"abc"), cluster.up()
    claim_split(cluster, "after all have restarted")
    claim_choice(cluster)


@part
def split_drained(part):
    """L9024. It is drained before it returns, and has the shorter version."""
    cluster = diverge(part)
    cluster.addresses["d"] = part.network.add("d")
    must("node", "add", f"d={cluster.addresses['d']}", "--cluster", cluster.admin)
    cluster.deploy("d"), equip(cluster, "d"), cluster.start("d"), cluster.client.members.append("d")
    need(lambda: cluster.view("c").get("d", {}).get("state") == "up", "d", 90)
    background(lambda: cluster.run("node", "drain", "b"))
    need(
        lambda: (
            (view := cluster.view("c"))
            and not view["b"]["shards"]
            and not any(node["moving"] for node in view.values())
        ),
        "the drain",
        150,
    )
    cluster.start("b")
    claim_split(cluster, "that only a drained node has found")
    cluster.stop(*"abcd"), cluster.up()
    claim_split(cluster, "after the drained node and all others have restarted")
    claim_choice(cluster)


@part
def swept_ids(part):
    """A node is away while incarnations are swept, then takes rivals and questions."""
    cluster = deploy(part, "abc", settings=SWEEPING).up()
    book, old = Book(cluster), now() - 20 * DAY
    for how in ("kill", "pause", "cut", "empty"):
        node, *peers = random.sample("abc", 3)
        counts = {f"{how}-{n}": 80 if n < 2 else 8 for n in range(12)}

        def at(i, s):
            return old + i * SECOND + s

        book.save(
            [
                note(d, i, s, at(i, s), f"true {i} {s}")
                for d, n in counts.items()
                for i in range(1, n + 1)
                for s in (1, 2)
            ]
        )
        time.sleep(3)
        {
            "pause": lambda: cluster.signal(node, signal.SIGSTOP),
            "cut": lambda: part.network.cut(node, "both"),
        }.get(how, lambda: cluster.stop(node))()
        need(
            lambda: (
                post(
                    cluster,
                    peers[0],
                    [
                        row
                        for d, n in counts.items()
                        for row in (note(d, n, 2, at(n, 2), f"true {n} 2"), progress(d, now(), n))
                    ],
                )[0]
                == 200
            ),
            "marks",
        )
        need(
            lambda: all(
                has_expired(cluster, p, f"{d}/3/{s}") for p in peers for d in counts for s in (1, 2)
            ),
            "a sweep",
            90,
        )
        gone = [
            i
            for d in counts
            for i in (f"{d}/3/1", f"{d}/1/2")
            if all(has_expired(cluster, p, i) for p in peers)
        ]
        need(lambda: gone, "expired records", 0)
        citer = f"citer-{how}"
        need(
            lambda: (
                post(
                    cluster,
                    peers[0],
                    [
                        note(citer, 1, n + 1, now(), "", n, op="derive", rule="x", causes=[i])
                        for n, i in enumerate(gone)
                    ],
                )[0]
                == 200
            ),
            "citations",
        )
        stop, back = threading.Event(), [2**62]

        def rival():
            device = random.choice(list(counts))
            i = random.randrange(2, counts[device])
            lines = [note(device, i, s, at(i, s), "rival") for s in (1, 2)] + [
                progress(device, at(i, random.randrange(3, 900_000)), i)
            ]
            post(
                cluster,
                random.choice([node, node, *peers]),
                lines[: random.choice([1, 2, 3, 3])],
                20,
            )

        def look():
            n, asked = random.randrange(len(gone)), now()
            root = random.choice([gone[n], f"{citer}/1/{n + 1}"])
            answer = get(cluster, node, "explain", {"id": root}, 20)[1]
            if answer.get("vertices") is not None and "fabricwise-cut-off" not in LAST.headers:
                shown = gone[n] in [v["id"] for v in answer["vertices"]]
                kind = (
                    "of a first incarnation"
                    if "/1/" in gone[n]
                    else "of an emptied incarnation (C1515)"
                )
                claim(
                    "P148",
                    f"a node that is back shows no expired record {kind}",
                    not shown,
                    f"{how}: {node} {root}, "
                    f"asked {(asked - back[0]) / SECOND:.2f} s after its return",
                )

        threads = [loop(stop, work, 0.02) for work in (rival, rival, rival, look, look)]
        time.sleep(0.5)
        if how == "empty":
            empty(cluster.data(node))
        back[0] = now()
        {
            "pause": lambda: cluster.signal(node, signal.SIGCONT),
            "cut": lambda: part.network.heal(node),
        }.get(how, lambda: cluster.start(node))()
        need(cluster.well, "all nodes"), time.sleep(6), end(stop, threads)
        for n in "abc":
            for device in counts:
                lines = []
                whole = wait_for(
                    lambda: lines.append(export(cluster, n, device)) or lines[-1] is not None, 20
                )
                claim("P148 P31", "a swept device is readable", whole, f"{how}: {n} {device}")
                claim(
                    "P6 P148",
                    "an expired id takes no other content",
                    "rival" not in str(lines),
                    f"{how}: {n} {device}",
                )
                for i in (3, 5):
                    claim(
                        "P6 P148",
                        "an expired id takes no other content",
                        "rival" not in str(ask(cluster, n, "explain", id=f"{device}/{i}/1")),
                        f"{how}: {n} {device}/{i}/1",
                    )


@part
def restore_chain(part):
    """Agents go on across two restores, and new devices begin beside a dead and a booted node."""
    cluster, used, lost, t0 = deploy(part, "a", "first").up(), set(), [], now() - 3600 * SECOND
    source = {"file": "a.conf", "line": 1}
    Book(cluster).save([note("repo", 1, 1, t0, "x", source=source), progress("repo", now())])

    def old_list(c, n):
        return ask(c, n, "changes", since=iso(t0 - SECOND), until=iso(t0 + 60 * SECOND))

    def agent(cluster, *devices):
        program = Program(part, cluster.admin, *devices)
        for device in devices:
            program.do("restated", device)
            record = program.write(device)[0]
            claim("P151", "no id is used again", record[0] not in used, record[0])
            used.add(record[0])
        need(lambda: program.do("flush"), "a flush", 0)
        program.kill()
        return record

    agent(cluster, "kept")
    for round in (1, 2):
        must("backup", backup := part.folder / f"backup-{round}", "--cluster", cluster.admin)
        lost += [agent(cluster, "kept"), agent(cluster, f"lost-{round}")]
        cluster.stop(*cluster.processes)
        cluster = deploy(part, "abc", f"restored-{round}")
        for name in "abc":
            must("restore", backup, "--cluster", cluster.host(name))
        cluster.up()
        claim(
            "P151 P41",
            "an old list is complete after a restore",
            wait_for(lambda: old_list(cluster, "a").get("complete"), 15),
            old_list(cluster, "a"),
        )
        agent(cluster, "kept", f"lost-{round}")
        cluster.stop("c"), time.sleep(2)
        booted = "ab"[:round]
        for name in booted:
            cluster.stop(name, how=signal.SIGTERM), boot(cluster, name), cluster.start(name)
            need(lambda: cluster.client.send(name, "/serving")[0] == 200, "a booted node")
        agent(cluster, "kept", *(f"new-{round}-{n}" for n in range(8)))
        cluster.up("c")
        for node in "abc":
            claim(
                "P151 P41",
                "new devices leave an old list complete",
                wait_for(lambda: old_list(cluster, node).get("complete"), 15),
                f"{round} {old_list(cluster, node).get('missing')}",
            )
            for id, _, t in lost:
                claim(
                    "P151",
                    "what a backup lacks is a gap",
                    listed(cluster, node, id.split("/")[0], until=t + 1000) is None,
                    f"{round} {node} {id}",
                )
    cluster.stop(*"abc")
    mixed = deploy(part, "xyz", "mixed")
    for name, round in zip("xyz", (1, 1, 2), strict=True):
        must("restore", part.folder / f"backup-{round}", "--cluster", mixed.host(name))
    mixed.start(*"xyz"), wait_for(mixed.ended, 30), time.sleep(3)
    claim(
        "P152",
        "hosts from different backups serve nothing",
        not any(ask(mixed, n, "status").get("complete") for n in "xyz"),
    )


@part
def starts(part):
    """A damaged journal of a lone node; and a revoked reader at a node that starts empty."""
    lone = deploy(part, "z", "lone").up()
    book = Book(lone)
    for n in range(5):
        book.save(book.spread(f"t{n}"))
    lone.stop("z")
    journal = max(
        (p for p in (lone.data("z") / "journal").iterdir() if p.is_file()),
        key=lambda p: len(p.read_bytes().rstrip(b"\0")),
    )
    content = bytearray(journal.read_bytes())
    for n in range(200, len(content.rstrip(b"\0")) // 2, 97):
        content[n] ^= 0x55
    journal.write_bytes(content)
    lone.start("z"), wait_for(lambda: lone.ended() or lone.ready("z"), 60)
    claim(
        "P154",
        "a lone node with a damaged journal stops with status 2",
        lone.processes["z"].poll() == 2,
        lone.processes["z"].poll(),
    )
    claim(
        "P154",
        "it leaves the journal as it was",
        journal.exists() and journal.read_bytes() == content,
    )
    lone.stop("z"), (lone.data("z") / "ACCEPT_LOSS").touch(), lone.start("z")
    claim("P154", "it starts with ACCEPT_LOSS", wait_for(lambda: lone.ready("z"), 60))
    cluster = deploy(part, "abc").up()
    leaver, book = credential(part, cluster, "leaver", "reader"), Book(cluster)
    book.save(book.spread("tor"))
    cluster.stop("a"), empty(cluster.data("a"))
    must("credential", "revoke", "leaver", "--cluster", cluster.admin)
    claim(
        "P165", "a rotation of a dead node fails", cluster.run("credential", "rotate", "a")[0] != 0
    )
    claim(
        "P165",
        "a member is not revoked without --force",
        cluster.run("credential", "revoke", "b")[0] != 0,
    )
    stop = threading.Event()
    thread = loop(
        stop,
        lambda: claim(
            "P164",
            "a starting node serves no revoked reader",
            get(cluster, "a", "status", who=leaver)[0] != 200,
        ),
        0.02,
    )
    cluster.start("a")
    claim(
        "P165",
        "the interrupted rotation has revoked nothing",
        wait_for(lambda: cluster.ready("a"), 60),
    )
    claim(
        "P155",
        "a node that is ready has all records",
        all(len(export(cluster, "a", f"tor-{n}") or []) >= 5 for n in range(40)),
    )
    end(stop, [thread])
    stranger = client.Client(
        cluster.admin,
        cluster.addresses,
        [],
        cluster.record,
        credential=lone.admin / "credential.pem",
    )
    claim(
        "P165",
        "another cluster's admin gets nothing",
        get(cluster, "b", "status", who=stranger)[0] != 200,
    )


@part
def swept_tail(part):
    """A node that is cut off keeps a write that failed.

    Its ids take other content, which is swept before the node returns.
    """
    cluster = deploy(part, "abc", settings=SWEEPING).up()
    book, old = Book(cluster), now() - 20 * DAY

    def at(i, s=1):
        return old + i * SECOND + s

    devices = {f"dev-{n}": 1 + n % 2 for n in range(8)}  # the seq that is in dispute
    book.save([note(d, i, 1, at(i), "true") for d, s in devices.items() for i in range(1, 2 + s)])
    time.sleep(2), part.network.cut("c", "both")
    failed = post(cluster, "c", [note(d, 3, s, at(3, s), "rival") for d, s in devices.items()])
    need(lambda: failed[0] != 200, "the write to fail", 0)
    lines = [note(d, i, s, at(i, s), "true") for d in devices for i in range(3, 9) for s in (1, 2)]
    need(lambda: post(cluster, "a", lines)[0] == 200, "an acknowledgement")
    need(
        lambda: post(cluster, "a", [progress(d, now(), 8, after_seq=2) for d in devices])[0] == 200,
        "marks",
    )
    need(
        lambda: all(
            has_expired(cluster, n, f"{d}/3/{s}") for n in "ab" for d in devices for s in (1, 2)
        ),
        "a sweep",
        90,
    )
    time.sleep(3), part.network.heal("c")
    need(cluster.well, "all nodes"), time.sleep(12)

    def look(node, device, seq):
        answer = ask(cluster, node, "explain", id=f"{device}/3/{seq}")
        claim(
            "P6",
            "an expired id takes no other content from a returning node (L1516)",
            "rival" not in str(answer),
            f"{node} {device}/3/{seq}",
        )
        claim(
            "P31",
            "an emptied incarnation is readable after a node's return (C1517)",
            answer and "unreachable" not in str(answer),
            f"{node} {device}/3/{seq}",
        )

    for thread in [background(look, n, d, s) for n in "abc" for d, s in devices.items()]:
        thread.join()


def old_note(device, incarnation, seq, old):
    return note(device, incarnation, seq, old + incarnation * SECOND + seq, f"{incarnation}.{seq}")


def sweep_without_c(part, devices, leave):
    """c leaves in the middle of incarnation 3, which goes on and is swept. Gives its lines."""
    cluster = deploy(part, "abc", settings=SWEEPING | {"min_stay": "10s"}).up()
    old = now() - 20 * DAY
    Book(cluster).save([old_note(d, i, 1, old) for d in devices for i in (1, 2, 3)])
    time.sleep(2), leave(cluster)
    third = [old_note(d, 3, s, old) for d in devices for s in range(1, 6)]
    later = [old_note(d, i, 1, old) for i in range(4, 9) for d in devices]
    marks = [progress(d, now(), 8) for d in devices]
    need(lambda: post(cluster, "a", third + later + marks)[0] == 200, "the writes", 60)
    need(
        lambda: all(has_expired(cluster, n, f"{d}/3/5") for n in "ab" for d in devices),
        "a sweep",
        120,
    )
    return cluster, third


def resend_through_c(cluster, lines, senders, pause, meanwhile, stagger=0):
    stop, replies = threading.Event(), []

    def resend():
        replies.append(post(cluster, "c", lines, 20))

    threads = []
    for _ in range(senders):
        threads.append(loop(stop, resend, pause))
        time.sleep(stagger)
    meanwhile()
    need(lambda: has_expired(cluster, "c", f"{lines[-1]['device']}/3/1"), "c to catch up", 90)
    time.sleep(3)
    passes = wait_for(lambda: replies and replies[-1][0] == 200, 60)
    end(stop, threads)
    bad = [reply for _, reply in replies if reply.get("refusal", {}).get("bad")]
    claim("P4 P16", "lines that are sent again are never refused as bad", not bad, str(bad[:1]))
    claim("P4 P16", "and are acknowledged in the end", passes, str(replies[-1:]))


@part
def resend_after_pause(part):
    """C9003. A swept incarnation is sent again through a node that resumes with its start."""
    devices = [f"repo-{n}" for n in range(40)]
    cluster, lines = sweep_without_c(part, devices, lambda it: it.signal("c", signal.SIGSTOP))
    cluster.signal("c", signal.SIGCONT)
    resend_through_c(cluster, lines, 2, 0.005, lambda: None)


@part
def resend_after_cut(part):
    """C9004. Its last lines are being sent again through a node as that node's cut ends."""
    cluster, lines = sweep_without_c(part, ["repo"], lambda _: part.network.cut("c", "both"))

    def heal():
        part.network.heal("c"), time.sleep(12)

    # Requests of different ages must be waiting when the cut ends.
    resend_through_c(cluster, lines[-2:], 4, 0.02, heal, stagger=0.4)
