"""One node is away, and something else happens meanwhile, on quiet clusters."""

import json
import os
import random
import shutil
import signal
import threading
import time
from functools import partial

from ..clients.program import MACHINE
from ..frames.quiet import Book, Part, ask, export, in_parts, knows_all, need, progress, surely
from ..frames.run import Run
from ..machines.cluster import fabricwise
from ..record import SECOND, background, now, wait_for
from .restores import record
from .runbook import settle, with_records
from .store import seal


def cut_off_node(part: Part) -> None:
    """Commands reach a node that hears no other. Its word must not be final."""
    cluster, book = with_records(part, "abc")
    for node in "abc":
        part.network.cut(node, "both")
        time.sleep(2)
        code, words = record(cluster, book.spread(f"past-{node}"))
        part.fact(["P46", "P89"], f"record exits, with one node cut off ({words})", 0, code)
        code, out, _ = cluster.run("export", "--device", f"past-{node}-0")
        got = [code, out.count('"seq"')]
        part.fact(["P5", "P89"], "export, with one node cut off: exit code, records", [0, 5], got)
        nodes = json.loads(cluster.run("node", "list", "--json")[1])["nodes"]
        down = [member["name"] for member in nodes if member["state"] == "down"]
        part.fact("P89", "the nodes that node list calls down", [node], down)
        part.network.heal(node)
        need(cluster.well, "the cluster to be well")


def stop_beside_a_node_that_is_behind(part: Part) -> None:
    cluster, book = with_records(part, "abc")
    part.network.cut("c", "both")
    for _ in range(6):
        book.save([book.line(f"tor-{n % 40}", now(), {"k": n}) for n in range(10_000)])
    part.network.limit("c", "2mbit")
    part.network.heal("c")
    need(lambda: cluster.view("a")["c"]["state"] != "down", "c to be heard")
    status = cluster.client.send("a", "/v1/nodes/stop", b"")[0]
    part.network.limit("c", None)
    part.fact("P73", "a stop beside a node that lacks records", 503, status)


def lists_beside_a_dead_node(part: Part) -> None:
    """One node is down, and another restarts with its own disk."""
    cluster, book = with_records(part, "abc")
    cluster.stop("c")
    time.sleep(2)
    book.save(book.spread("later"))
    cluster.stop("a", how=signal.SIGTERM)
    cluster.start("a")
    for node in "ab":
        wait_for(partial(knows_all, cluster, node), 40)
        status = ask(cluster, node, "status")
        got = [status.get("complete"), len(status.get("devices", []))]
        part.fact(["P12", "P81"], "status of the two: complete, and devices", [True, 80], got)


def replaced_node(part: Part) -> None:
    """Of four nodes one is lost and replaced. Another is then down, and a third restarts."""
    cluster, book = with_records(part, "abcd", heap=256, replace_after=10)
    cluster.stop("d")
    part.fact("P39", "a lost node's shards are copied", True, settle(cluster, "abc"))
    cluster.stop("c")
    time.sleep(2)
    cluster.stop("a", how=signal.SIGTERM)
    cluster.start("a")
    lines = book.spread("later")
    saved = wait_for(lambda: book.post(lines, "a"), 40)
    part.fact(["P39", "P81"], "the two that hold everything take writes", True, saved)
    cluster.up("c")
    book.audit("P39", "nothing is lost with a replaced node")


def shutdowns(part: Part) -> None:
    """All nodes stop in turn while they take writes, and one never returns."""
    rng = random.Random(part.seed)
    for names in ("abcd", "abcde"):
        cluster, book = with_records(part, names, folder=names, heap=256, replace_after=10)
        done = threading.Event()

        def write(book: Book = book, done: threading.Event = done) -> None:
            lines = book.spread("tor")
            while not done.is_set():
                if book.post(lines, rng.choice(book.cluster.client.members)):
                    lines = book.spread("tor")

        writer = background(write)
        order = rng.sample(names, len(names))
        for name in order:
            time.sleep(rng.uniform(0, 2))
            cluster.stop(name, how=rng.choice([signal.SIGTERM, signal.SIGKILL]))
        done.set()
        writer.join()
        rest = sorted(set(names) - {lost := rng.choice(order[-2:])})
        cluster.start(*rest)
        words = f"a node that stays dead is replaced ({lost}, after stops in the order {order})"
        part.fact(["P31", "P39"], words, True, settle(cluster, rest))
        book.audit(["P2", "P39"], "nothing is lost in a shutdown")
        cluster.stop(*rest)


def copy_put_back(part: Part) -> None:
    """An old copy overwrites a data folder in place, while a later record's other node is down."""
    cluster, book = with_records(part, "abc")
    cluster.stop("c", how=signal.SIGTERM)
    time.sleep(1)
    cluster.stop("a", how=signal.SIGTERM)
    data, copy = cluster.data("a"), cluster.host("a") / "copy"
    shutil.copytree(data, copy)
    cluster.start("a")
    first = book.line("tor-0", now(), {}, {"content": "first"})
    need(lambda: book.post([first], "a"), "a and b to acknowledge")
    cluster.stop("a", "b", how=signal.SIGTERM)
    for path in sorted(data.rglob("*"), reverse=True):
        if not (copy / path.relative_to(data)).exists():
            path.rmdir() if path.is_dir() else path.unlink()
    shutil.copytree(copy, data, dirs_exist_ok=True)
    cluster.start("a", "c")
    second = [first | {"value": {"content": "second"}}]
    taken = wait_for(lambda: Book(cluster).post(second, "a"), 20)
    part.fact("P6", "an old copy votes for other content under an acknowledged id", False, taken)
    cluster.up("b")
    book.audit(["P1", "P3"], "nothing is lost with a copy that is put back")


def damaged_blocks(part: Part) -> None:
    """Bits flip in one node's sealed records. Once it is mended, the others lose their disks."""
    cluster, book = with_records(part, "abc")
    for _ in range(5):
        values = [{"v": os.urandom(300).hex()} for _ in range(2000)]
        book.save([book.line(f"tor-{n % 4}", now(), {"k": n}, v) for n, v in enumerate(values)])
    time.sleep(2)
    seal(cluster)
    cluster.stop("a", how=signal.SIGTERM)
    files = [p for p in (cluster.data("a") / "state").iterdir() if p.suffix in (".sst", ".blob")]
    largest = max(files, key=lambda path: path.stat().st_size)
    content = bytearray(largest.read_bytes())
    for tenth in (2, 4, 6):
        content[len(content) * tenth // 10] ^= 0x10
    largest.write_bytes(content)
    cluster.up("a")
    book.audit("P57", "damaged blocks change no export")

    def mended() -> object:
        nodes = ask(cluster, "a", "status").get("nodes", [])
        return cluster.well() and nodes and not any(n["damaged_blocks"] for n in nodes)

    time.sleep(5)
    part.fact("P57", "the damage is mended within 90 s", True, wait_for(mended, 90))
    cluster.stop("b", "c")
    for name in "bc":
        shutil.rmtree(cluster.data(name))
    cluster.up("b", "c")
    book.audit("P57", "a mended node refills the others")


def superseded_progress(part: Part) -> None:
    """A bad progress line must not cost the sound lines before it."""
    cluster = part.deploy("a").up()
    book, t = Book(cluster), now() - 600 * SECOND
    book.save([book.line("app", t + 100 * SECOND, {}, incarnation=2)])
    lines = [book.line("app", t + k, {"k": k}) for k in range(3)]
    code, words = record(cluster, [*lines, progress("app", t + 200 * SECOND)])
    kept = sum(
        line["incarnation"] == 1 and "seq" in line for line in surely(export(cluster, "a", "app"))
    )
    what = f"a superseded progress line: exit code, the line named, records kept ({words})"
    part.fact("P47", what, [2, True, 3], [code, "line 4" in words, kept])


def slow_commands(part: Part) -> None:
    """`record`, `export` and `backup` over 1.5 Mbit/s, while a node is killed."""
    cluster = part.deploy("abc").up()
    book, t = Book(cluster), now() - 600 * SECOND
    lines = [book.line("far", t, {"k": k}, {"v": os.urandom(500).hex()}) for k in range(3000)]
    (feed := part.folder / "feed.jsonl").write_text("\n".join(map(json.dumps, lines)) + "\n")
    part.network.add(MACHINE)
    part.network.limit(MACHINE, "1500kbit")
    try:
        threading.Timer(10, cluster.stop, ["a"]).start()
        for arguments in (
            ["record", feed],
            ["export", "--device", "far"],
            ["backup", part.folder / "backup"],
        ):
            inside = part.network.inside(MACHINE)
            code, _, errors = fabricwise(*arguments, "--cluster", cluster.admin, inside=inside)
            part.fact("P89", f"{arguments[0]} exits, over a slow cable ({errors[-200:]})", 0, code)
    finally:
        part.network.limit(MACHINE, None)


def outages(run: Run) -> None:
    cases = cut_off_node, stop_beside_a_node_that_is_behind, lists_beside_a_dead_node
    in_parts(run, *cases, superseded_progress, slow_commands)


def returns(run: Run) -> None:
    in_parts(run, replaced_node, shutdowns, copy_put_back, damaged_blocks)
