"""Backups that retention overtakes, restores that go half wrong, and writers that carry on."""

import json
import random
import signal
import time

from cluster import COMMAND, fabricwise, must
from history import line_id
from phase_runbook import starts_or_ends, with_records
from phase_store import SWEEPING, listed
from program import Program
from quiet import DAY, Book, ask, export, has_expired, in_parts, need, progress
from record import SECOND, now, wait_for


def restored(part, backup, names="xyz", hosts=None, **options):
    """A new cluster, of which `hosts`, or all, have been filled from the backup."""
    cluster = part.deploy(names, f"restored-{len(part.clusters)}", heap=256, **options)
    for name in names if hosts is None else hosts:
        must("restore", backup, "--cluster", cluster.host(name))
    return cluster


def back_up(part, cluster, name="backup"):
    must("backup", part.folder / name, "--cluster", cluster.admin)
    return part.folder / name


def record(cluster, lines):
    """The exit code of `record`, and its last words."""
    (feed := cluster.folder / "feed.jsonl").write_text("\n".join(map(json.dumps, lines)) + "\n")
    code, out, errors = cluster.run("record", feed)
    return code, (out + errors).strip()[-200:]


def writers_carry_on(part):
    """A feed and an agent go on after a restore, as if nothing had been lost."""
    old = part.deploy("abc", heap=256).up()
    book, t = Book(old), now() - 600 * SECOND
    book.save([book.line("feed", t, {"k": 1}), progress("feed", t + SECOND)])
    backup = back_up(part, old)
    book.save([book.line("feed", t + 2 * SECOND, {"k": 2}), progress("feed", t + 3 * SECOND)])
    lost = Program(part, old.admin, "app")
    old.stop(*"abc")
    lost.kill()
    new = restored(part, backup).up()
    for node in "xyz":
        Book(new).post([book.progress("feed", now())], node)
    wrong = [n for n in "xyz" if listed(new, n, "feed", until=t + 3 * SECOND) == ["feed/1/1"]]
    part.fact(["P14", "P65"], "nodes whose mark passes a record that the backup lacks", [], wrong)
    used_again = Program(part, new.admin, "app").incarnations == lost.incarnations
    part.fact("P6", "an agent is given an incarnation that was lost", False, used_again)


def feed_sent_again(part):
    """A feed of a busy and a quiet device is sent again from its start, as backup.md allows."""
    old = part.deploy("a", heap=256).up()
    book, t = Book(old), now() - 3600 * SECOND
    feed = [book.line("quiet", t, {"k": 1})]
    for second in range(1, 600):
        at = t + second * SECOND
        feed += [book.line("busy", at, {"k": k}, {"pad": "x" * 100}) for k in range(50)]
        feed += [book.progress("quiet", at), book.progress("busy", at)]
    book.save(feed[:105])
    backup = back_up(part, old)
    need(lambda: record(old, feed)[0] == 0, "the old cluster to take the feed", 0)
    old.stop("a")
    code, words = record(restored(part, backup, "x").up(), feed)
    part.fact(["P4", "P16"], f"a restored cluster takes the whole feed again ({words})", 0, code)


def denials(cluster, book):
    """The nodes that run, and call a list complete that lacks devices of the book."""
    running = [name for name in cluster.processes if name not in cluster.ended()]
    lists = {name: ask(cluster, name, "status") for name in running}
    return [
        name
        for name, status in lists.items()
        if status.get("complete") and book.kept.keys() - {d["device"] for d in status["devices"]}
    ]


def half_a_restore(part):
    """Only one host of four is restored. Then one of three, which is enough."""
    old, book = with_records(part, "a", heap=256)
    backup = back_up(part, old)
    old.stop("a")
    new = restored(part, backup, "wxyz", hosts="w", replace_after=10)
    starts_or_ends(new, *"wxyz")
    wait_for(lambda: denials(new, book), 25)
    part.fact(["P12", "P42"], "nodes that serve half a restore as whole", [], denials(new, book))
    new.stop(*"wxyz")
    book.cluster = restored(part, backup, "xyz", hosts="x").up()
    book.audit("P40", "hosts that a restore left out are refilled")


def two_backups(part):
    old, book = with_records(part, "a", heap=256)
    monday = back_up(part, old, "monday")
    book.save(book.spread("later"))
    tuesday = back_up(part, old, "tuesday")
    old.stop("a")
    new = restored(part, monday, "wxyz", hosts="wxy")
    must("restore", tuesday, "--cluster", new.host("z"))
    starts_or_ends(new, *"wxyz")
    serving = [n for n in "wxyz" if n not in new.ended() and ask(new, n, "status").get("complete")]
    part.fact("P42", "nodes that serve after a restore from two backups", [], serving)


def paused_backup(part, cluster, begun, meanwhile):
    """A backup that stands still for a while, as a large one takes hours. Returns its exit code."""
    folder = part.folder / "backup"
    job = part.job("backup", COMMAND, "backup", folder, "--cluster", cluster.admin)
    while job.poll() is None and not begun(list(folder.glob("*.pages"))):
        time.sleep(0.001)
    job.send_signal(signal.SIGSTOP)
    need(lambda: not (folder / "backup.json").exists(), "the backup to be under way", 0)
    meanwhile()
    job.send_signal(signal.SIGCONT)
    return job.wait(150)


def emptied_during_a_backup(part):
    """An old incarnation's last records expire while a backup runs."""
    cluster = part.deploy("abc", settings=SWEEPING).up()
    book, old = Book(cluster), now() - 20 * DAY
    for number in range(10):
        book.save(book.spread(f"a{number}"))
    book.save([book.line("zed", old + n, {}, {"n": n}, incarnation=n) for n in range(1, 9)])

    def expire():
        book.save([book.progress("zed", now(), 8)])
        need(lambda: all(has_expired(cluster, node, "zed/3/1") for node in "abc"), "a sweep")

    code = paused_backup(part, cluster, bool, expire)
    words = (part.folder / "backup.log").read_text()[-200:]
    part.fact("P40", f"a backup during which an incarnation expires exits ({words})", 0, code)


def swept_during_a_backup(part):
    """A sweep comes between two pages of one device. A citation must not get an older version."""
    cluster = part.deploy("abc", settings=SWEEPING | {"min_stay": "25s"}).up()
    book, old, rng = Book(cluster), now() - 20 * DAY, random.Random(part.seed)
    turns, keys, copies = 40, 500, []
    cited = {"device": "app", "relation": "r", "key": {"k": 7}}
    how = {"op": "derive", "rule": "copy", "causes": [cited]}
    for turn in range(turns):
        t = old + turn * SECOND
        values = [{"v": rng.randbytes(500).hex()} for _ in range(keys)]
        copies.append(book.line("tor", t + 1, {}, {"n": turn}, **how))
        book.save([book.line("app", t, {"k": k}, v) for k, v in enumerate(values)] + copies[-1:])
    book.save([book.progress("app", now()), book.progress("tor", now())])

    def sweep():
        need(lambda: all(len(export(cluster, n, "tor")) < 9 for n in "abc"), "a sweep", 90)
        need(lambda: all(len(export(cluster, n, "app")) < 4 * keys for n in "abc"), "its end")

    def a_page_is_written(files):
        return any(file.stat().st_size > 1_000_000 for file in files)

    code = paused_backup(part, cluster, a_page_is_written, sweep)
    part.fact("P40", "a backup during a sweep exits", 0, code)
    cluster.stop(*"abc")
    new, wrong = restored(part, part.folder / "backup", "x").up(), []
    for turn, copy in enumerate(copies):
        tree = ask(new, "x", "explain", id=line_id(copy))
        causes = [vertex["id"] for vertex in tree["vertices"] if vertex["device"] == "app"]
        if set(causes) - {f"app/1/{turn * keys + 8}"}:
            wrong.append(f"{line_id(copy)} cites {causes}, complete {tree['complete']}")
    part.fact(["P10", "P34"], "citations that a restored cluster resolves wrongly", [], wrong[-2:])


def swept_export(part):
    """The export of a swept device is recorded into a small node, and comes back the same."""
    cluster = part.deploy("a", settings=SWEEPING).up()
    book, old = Book(cluster), now() - 20 * DAY
    for turn in range(10):
        t = old + turn * SECOND
        book.save([book.line("app", t + n, {"k": n % 50}, {"v": n}) for n in range(20_000)])
    book.save([book.line("app", now(), {"k": 1}), progress("app", now())])
    need(lambda: len(export(cluster, "a", "app")) < 1000, "a sweep")
    code, lines, _ = cluster.run("export", "--device", "app")
    part.fact("P36", "the export of a swept device exits", 3, code)
    copy = part.deploy("z", "copy", heap=192).up()
    code, _, errors = copy.run("record", "-", text=lines)
    part.fact("P49", f"a swept device's export is recorded ({errors[-200:]})", 0, code)
    again = fabricwise("export", "--device", "app", "--cluster", copy.admin)[1]
    part.fact("P49", "a swept device's export comes back the same", True, again == lines)
    part.fact(
        "P34", "a copy's listing of expired time", None, listed(copy, "z", "app", until=old + 5)
    )


def restores(run):
    in_parts(run, writers_carry_on, feed_sent_again, half_a_restore, two_backups)


def backups(run):
    in_parts(run, emptied_during_a_backup, swept_during_a_backup, swept_export)
