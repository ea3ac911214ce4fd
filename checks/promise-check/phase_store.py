"""Sweeps, budgets, late and large records, and damaged stores, on quiet clusters."""

import json
import os
import random
import shutil
import signal
import socket
import time

from cluster import must
from faults import empty
from history import differences, line_id
from program import Program
from quiet import DAY, Book, ask, export, in_parts, need, progress
from record import SECOND, iso, micros, now, wait_for
from script import slot

# Whatever is dated over five days back expires two seconds after it arrives.
SWEEPING = {f"{tier}.age": "5d" for tier in ("changes", "counts", "packets")} | {"min_stay": "2s"}
WORDS = {False: "with no later mark", True: "with marks"}


def listed(cluster, node, device, relation="r", **window):
    """The ids of a complete listing, or None."""
    listing = ask(
        cluster,
        node,
        "tuples",
        device=device,
        relation=relation,
        **{k: iso(t) for k, t in window.items()},
    )
    return [record["id"] for record in listing["records"]] if listing.get("complete") else None


def seal(cluster):
    for node in cluster.processes:
        cluster.client.send(node, "/v1/seal", b"")


def swept_ids(part):
    """A script restarts and counts from 1 again, after its first records were swept."""
    cluster = part.deploy("abc", settings=SWEEPING).up()
    first, again, old = Book(cluster), Book(cluster), now() - 20 * DAY
    first.save(
        [first.line("app", old + n, {"k": 1}, {"v": n}) for n in range(100)]
        + [progress("app", now())]
    )
    need(lambda: all(0 < len(export(cluster, node, "app") or []) < 10 for node in "abc"), "a sweep")
    again.post([again.line("app", now(), {"k": n}, relation="news") for n in range(5)])
    again.audit(["P1", "P6"], "new records under swept ids are refused, or kept")


def late_record(part):
    """An old incarnation adds a record to a window that was answered as complete."""
    cluster = part.deploy("abc").up()
    book, t = Book(cluster), now()
    book.save([book.line("app", t - 100 * SECOND, {"k": 1}), progress("app", t - 91 * SECOND)])
    first = book.line("app", t - 90 * SECOND, {"k": 2}, incarnation=2)
    restated = progress("app", t - 90 * SECOND, 2) | {"seq": 2, "op": "restated"}
    book.save([first, restated, progress("app", t, 2)])
    window = {"since": t - 80 * SECOND, "until": t - 10 * SECOND}
    need(lambda: listed(cluster, "a", "app", **window), "a complete listing")
    part.fact(
        "P65",
        "a record behind a later incarnation's mark is acknowledged",
        False,
        book.post([book.line("app", t - 50 * SECOND, {"k": 3})]),
    )
    time.sleep(2)
    changed = [
        node for node in "abc" if listed(cluster, node, "app", **window) not in (None, ["app/2/1"])
    ]
    part.fact("P50", "nodes whose complete listing changes after a late record", [], changed)


def missed_sweep(part):
    """A node comes back with a copy of its disk from before a removal, which two sweeps have since
    taken."""
    cluster = part.deploy("abc", settings=SWEEPING).up()
    book, old, tors = Book(cluster), now() - 20 * DAY, [f"tor-{number}" for number in range(1, 13)]
    route = (
        {"table": "main", "dst": "192.0.2.0/24", "name": "s"},
        {"action": "next", "via": "spine"},
        "route",
    )
    lines = [*book.racks(old), progress("inventory", now())]
    for tor in tors:
        lines += [
            book.line(tor, old, {"peer": "spine"}, {}, "link", source="inventory"),
            book.line(tor, old + 1, *route),
            progress(tor, old + 2),
        ]
    book.save(lines)
    cluster.stop("a", how=signal.SIGTERM)
    shutil.copytree(cluster.data("a"), copy := cluster.host("a") / "copy")
    cluster.up("a")
    asked = now() - 60 * SECOND
    book.save(
        [
            line
            for tor in tors
            for line in (
                book.line(tor, old + 60 * SECOND, *route, op="delete"),
                progress(tor, now()),
            )
        ]
    )
    wait_for(
        lambda: (
            not any("'route'" in str(export(cluster, node, tor)) for node in "abc" for tor in tors)
        ),
        45,
    )
    cluster.stop("a")
    shutil.rmtree(cluster.data("a"))
    copy.rename(cluster.data("a"))
    cluster.up("a")
    time.sleep(8)
    revived = sum(
        bool(listed(cluster, node, tor, "route", until=asked)) for node in "abc" for tor in tors
    )
    part.fact(
        ["P3", "P50"], "complete listings that show a removed route after an old disk", 0, revived
    )


def counts_after_a_refill(part):
    """Old counts expire, young ones stay, and a node then loses its disk."""
    cluster = part.deploy("abc", settings=SWEEPING).up()
    book, t = Book(cluster), now() // SECOND * SECOND
    book.save([*book.racks(t - 21 * DAY), progress("inventory", t)])
    program = Program(part, cluster.admin, "tor-1", "tor-2", start=t - 21 * DAY)
    program.do("sent", "tor-1", at=t - 20 * DAY, count=7)
    program.do("advance", time=t - 10 * DAY)
    program.do("flush")
    time.sleep(3)
    program.do("history", "tor-1", since=t - 600 * SECOND, until=t - 30 * SECOND, step=60 * SECOND)
    program.do("advance", time=t)
    program.do("close")
    need(
        lambda: all(ask(cluster, node, "status")["retention"]["counts"] for node in "abc"),
        "old counts to expire",
    )

    def traffic(node, since):
        answer = ask(
            cluster, node, "traffic", src=1, dst=2, since=iso(since), until=iso(t - 10 * SECOND)
        )
        return [answer.get("complete"), sum(span["sent"] for span in answer.get("spans", []))]

    part.fact(
        "P68",
        "young counts: complete, and packets sent",
        [True, 1000],
        traffic("c", t - 700 * SECOND),
    )
    part.fact(
        "P34",
        "traffic that reaches into expired counts is complete",
        False,
        traffic("c", t - 21 * DAY)[0],
    )
    cluster.stop("c")
    empty(cluster.data("c"))
    cluster.up("c")
    time.sleep(5)
    part.fact(
        ["P3", "P35"],
        "young counts after a refill: complete, and packets sent",
        [True, 1000],
        traffic("c", t - 700 * SECOND),
    )


def counts_budget(part):
    """Counts pass their budget by a little. One row is dated in nanoseconds by mistake."""
    cluster, t = (
        part.deploy("abc", settings={"counts.budget": "2MiB"}).up(),
        now() // SECOND * SECOND,
    )
    program = Program(part, cluster.admin, "tor-1", "tor-2", start=t - 2001 * SECOND)
    program.attempt("sent", "tor-2", at=t * 1000, count=1)
    program.do(
        "history", "tor-1", since=t - 2000 * SECOND, until=t - SECOND, step=SECOND, racks=200
    )
    program.do("advance", time=t)
    program.do("close")
    seal(cluster)
    time.sleep(8)
    floors = {
        node: micros(ask(cluster, node, "status")["retention"]["counts"]) or 0 for node in "abc"
    }
    part.fact(
        "P69",
        "nodes that drop over half of the counts to meet their budget",
        [],
        [n for n in "abc" if floors[n] > t - 1000 * SECOND],
    )


def changes_budget(part, marks=False):
    """One key is rewritten until the budget is used up. All versions but two may then expire."""
    ages = {f"{tier}.age": "15s" for tier in ("changes", "counts", "packets")}
    cluster = part.deploy("abc", settings=ages | {"changes.budget": "4MiB"}).up()
    book = Book(cluster)
    for _ in range(4):
        t = now()
        book.post(
            [book.line("app", t, {"k": 1}, {"v": os.urandom(1000).hex()}) for _ in range(1500)]
            + [progress("app", t)]
        )
    seal(cluster)
    refused = wait_for(lambda: not book.post([book.line(f"probe-{now()}", now(), {})]), 12)
    part.fact("P69", "changes over their budget are refused", True, refused)
    if marks:
        time.sleep(3)
        book.save([book.progress("app", now())])
    line = book.line("probe", now(), {})
    part.fact(
        ["P69", "P31"],
        f"recording resumes within 60 s of old age, {WORDS[marks]}",
        True,
        wait_for(lambda: book.post([line]), 60),
    )


def many_restarts(part, marks=False):
    """A fleet restarts again and again, and its old incarnations expire."""
    cluster = part.deploy("a", heap=192, settings=SWEEPING).up()
    book, old = Book(cluster), now() - 20 * DAY
    for incarnation in range(1, 31):
        lines = [
            book.line(f"tor-{n}", old + incarnation * SECOND, {}, incarnation=incarnation)
            for n in range(1000)
        ]
        at = old + incarnation * SECOND + 1
        lines += [progress(f"tor-{n}", at, incarnation) for n in range(1000 * marks)]
        if not wait_for(lambda lines=lines: book.post(lines), 25):
            break
    line = book.line("new", now(), {})
    part.fact(
        "P69",
        f"a device can start after 1,000 others restarted 30 times, {WORDS[marks]}",
        True,
        wait_for(lambda: book.post([line]), 5),
    )


def changes_budget_with_marks(part):
    changes_budget(part, marks=True)


def many_restarts_with_marks(part):
    many_restarts(part, marks=True)


def damaged_store(part):
    """A one-node cluster's store loses a small file, or the end of one.

    It may refuse to start, but must delete nothing.
    """

    def cut_manifest(state):
        manifest = next(state.glob("MANIFEST*"))
        os.truncate(manifest, manifest.stat().st_size - 100)

    def lose_current(state):
        (state / "CURRENT").unlink()

    for spoil in (cut_manifest, lose_current):
        cluster = part.deploy("a", spoil.__name__).up()
        book, state = Book(cluster), cluster.data("a") / "state"
        for turn in "xy":
            book.save(book.spread(turn))
            seal(cluster)
        cluster.stop("a")
        tables = {path.name for path in state.iterdir() if path.suffix in (".sst", ".blob")}
        spoil(state)
        for _ in range(2):
            cluster.start("a")
            need(
                lambda cluster=cluster: cluster.ended() or cluster.ready("a"),
                "a start or a refusal",
            )
            if not cluster.ended():
                book.audit("P70", f"{spoil.__name__}: a node that starts has every record")
                break
        else:
            deleted = tables - {path.name for path in cluster.data("a").rglob("*")}
            part.fact(
                "P70", f"{spoil.__name__}: tables that a refusing node deletes", 0, len(deleted)
            )
        cluster.stop("a")


def large_requests(part):
    """Requests that keep every limit, and one that does not, on the heap at which limits.md is
    tested."""
    cluster = part.deploy("a", heap=192).up()
    book, t = Book(cluster), now() - 60 * SECOND

    def survives(promise, what, path, body=None):
        status = cluster.client.send("a", path, body, timeout=30)[0]
        time.sleep(2)
        part.fact(promise, f"the node ends after {what} (status {status})", [], cluster.ended())
        if cluster.ended():
            cluster.up()

    for _ in range(20):
        book.save(
            [book.line("wide", t, {"k": 1}, {"v": os.urandom(120_000).hex()}) for _ in range(10)]
        )
    survives("P71", "an export of 200 large records", "/v1/export?device=wide")
    for first in range(0, 600_000, 20_000):
        book.save(
            [
                book.line("tall", t, {"k": k}, {"v": f"via-{k}"})
                for k in range(first, first + 20_000)
            ]
        )
    book.save([book.progress("tall", t + SECOND)])
    survives(
        "P71",
        "tuples with limit 1 on a large table",
        f"/v1/tuples?device=tall&relation=r&limit=1&until={iso(t + 1)}",
    )
    line = json.dumps(book.line("long", t, {}, {"a": "HERE"})).replace('"HERE"', "[%s]")
    survives(
        "P48",
        "one line of 14 MB",
        "/v1/records",
        (line % ",".join(['{"b":{}}'] * 1_500_000)).encode(),
    )


def idle_connections(part):
    """Connections that never begin TLS, as from a broken health check."""
    cluster = part.deploy("a", heap=192).up()
    host, port = cluster.addresses["a"].split(":")
    sockets = [socket.create_connection((host, port), timeout=10) for _ in range(3200)]
    time.sleep(25)
    cluster.client.idle.clear()
    part.fact(
        "P88",
        "an admin is served beside 3,200 silent connections",
        200,
        cluster.client.send("a", "/v1/status")[0],
    )
    for each in sockets:
        each.close()


def odd_value(rng, depth=0):
    number = rng.choice(
        [
            0,
            1,
            7,
            255,
            2**31,
            2**53 + 1,
            2**63 - 1,
            -1,
            -(2**63),
            rng.randrange(10 ** rng.randint(1, 18)),
        ]
    )
    texts = [
        "",
        f"tor-{number}",
        f"{number}",
        f"0{number}",
        f"{number}.{number}",
        f"r{number:x}-é😀 &+%",
        f"{number}0000000000",
    ]
    texts += [
        f"10.{number % 3}.0.0/{rng.choice([8, 16, 24, 32])}",
        f"10.0.0.{number % 256}",
        f"2001:db8:{number % 9 + 1}::/48",
        "0.0.0.0/0",
        "::/0",
    ]
    kinds = [
        number,
        number,
        rng.choice(texts),
        rng.choice(texts),
        rng.choice(texts),
        rng.random() < 0.5,
        None,
        0.5,
        10**20,
    ]
    nested = (
        [[odd_value(rng, 1) for _ in range(rng.randint(0, 2))], {"a": odd_value(rng, 1)}]
        if not depth
        else []
    )
    return rng.choice(kinds + nested)


def varied_records(part):
    """Keys of every type and shape, on devices with odd names, are read back before and after a
    seal, a kill and a restore."""
    cluster, rng, t = part.deploy("abc").up(), random.Random(part.seed), now() - 600 * SECOND
    book, lines, devices = (
        Book(cluster),
        [],
        {"plain": 1, "a b+c&d=%41#?": 1_799_000_000_000, "tör 😀..x": 10**18 - 1},
    )
    keys = [
        {name: odd_value(rng) for name in rng.sample(["dst", "name", "n"], rng.randint(0, 3))}
        for _ in range(400)
    ]
    for step in range(15_000):
        device, op = rng.choice(list(devices)), rng.choice(["insert", "insert", "delete"])
        value = {name: odd_value(rng) for name in rng.sample(["v", "w"], rng.randint(0, 2))}
        lines.append(
            book.line(
                device,
                t + step // 2 * 10,
                rng.choice(keys),
                value,
                rng.choice(["r", "s"]),
                op,
                devices[device],
            )
        )
    book.save(
        lines
        + [book.progress(device, now(), incarnation) for device, incarnation in devices.items()]
    )

    def read_back(what, cluster):
        wrong = []
        for _ in range(150):
            about, until = rng.choice(lines[100:]), iso(rng.randrange(t + 1000, t + 75_000))
            wanted = {name: value for name, value in about["key"].items() if rng.random() < 0.7}
            own = [
                e
                for e in lines
                if (e["device"], e["relation"]) == (about["device"], about["relation"])
                and e["time"] <= until
            ]
            live = {
                slot("", e["key"]): e
                for e in own
                if slot("", {n: e["key"].get(n, "absent") for n in wanted}) == slot("", wanted)
            }
            query = {
                "device": about["device"],
                "relation": about["relation"],
                "key": wanted,
                "until": until,
                "limit": 1000,
            }
            listing = ask(cluster, rng.choice(list(cluster.processes)), "tuples", **query)
            expected = [line_id(e) for e in live.values() if e["op"] == "insert"]
            problem = (
                differences(expected, [r["id"] for r in listing["records"]])
                if listing.get("complete")
                else "no complete answer"
            )
            wrong += [f"{query}: {problem}"] * bool(problem)
        part.fact("P50", f"wrong listings by keys of every type ({what})", [], wrong[:2])
        book.cluster = cluster
        book.audit(["P1", "P64"], f"records of every type come back the same ({what})")

    read_back("in memory", cluster)
    seal(cluster)
    cluster.stop(*"abc")
    read_back("sealed, after a kill", cluster.up())
    code, _, errors = cluster.run("backup", part.folder / "backup")
    part.fact("P40", f"a backup of devices with odd names exits ({errors[-200:]})", 0, code)
    target = part.deploy("z", "restored")
    must("restore", part.folder / "backup", "--cluster", target.host("z"))
    read_back("restored", target.up())


def sweeps(run):
    in_parts(
        run,
        swept_ids,
        late_record,
        missed_sweep,
        counts_after_a_refill,
        counts_budget,
        changes_budget,
    )


def stores(run):
    in_parts(run, varied_records, many_restarts, damaged_store, large_requests, idle_connections)


def budgets(run):
    in_parts(run, changes_budget_with_marks, many_restarts_with_marks)
