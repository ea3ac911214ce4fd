"""Small heaps against large histories, and many sweeps against citations."""

import json
import random
import signal
import time
from bisect import bisect_right
from collections import defaultdict

from faults import empty
from history import line_id
from phase_restores import back_up, record, restored
from phase_store import SWEEPING, listed, seal
from quiet import DAY, Book, ask, export, in_parts, need
from record import SECOND, background, iso, now, wait_for


def heavy_exports(part):
    """Records that are far larger on the heap than as text."""
    cluster = part.deploy("a", heap=192).up()
    book, t = Book(cluster), now() - 60 * SECOND
    for _ in range(10):
        book.save([book.line("lists", t, {"k": k}, {"vlans": [*range(1000)]}) for k in range(200)])
    shown = [line for line in export(cluster, "a", "lists") or [] if "seq" in line]
    part.fact("P49", "records with long lists that an export gives", 2000, len(shown))
    part.fact("P71", "the node ends after those exports", [], cluster.ended())


def long_proofs(part):
    """A chain of 60,000 causes, asked about by many at once."""
    cluster = part.deploy("abc", heap=192).up()
    book, t = Book(cluster), now() - 60 * SECOND
    book.save([book.line("chain", t, {"k": 0})])
    for first in range(1, 60_000, 10_000):
        book.save(
            [
                book.line("chain", t, {"k": k}, op="derive", rule="r", causes=[f"chain/1/{k}"])
                for k in range(first, first + 10_000)
            ]
        )
    book.save([book.progress("chain", now())])
    statuses = set()

    def explain(node, seq):
        statuses.add(cluster.client.send(node, f"/v1/explain?id=chain/1/{seq}", timeout=90)[0])

    seqs = (19_000, 60_000)
    for thread in [background(explain, "abc"[n % 3], seqs[n % 2]) for n in range(48)]:
        thread.join()
    got = [sorted(statuses - {200, 503}), cluster.ended()]
    part.fact("P71", "long proofs: other statuses than 200 and 503, and ended nodes", [[], []], got)


def long_journal(part):
    """A small node is killed with a long journal, and again while it replays that."""
    cluster, rng = part.deploy("a", heap=192).up(), random.Random(part.seed)
    book, t = Book(cluster), now() - 600 * SECOND
    for turn in range(3):
        for _ in range(15):
            values = [{"v": rng.randbytes(1000).hex()} for _ in range(1500)]
            book.save([book.line(f"d-{n % 30}", t, {"k": n}, v) for n, v in enumerate(values)])
        cluster.stop("a")
        cluster.start("a")
        time.sleep(rng.uniform(1, 4))
        cluster.stop("a")
        cluster.start("a")
        wait_for(lambda: cluster.ended() or cluster.ready("a"), 60)
        part.fact("P31", f"a killed node starts in its own heap ({turn})", True, cluster.ready("a"))
    book.audit("P2", "a long journal is replayed whole")


def many_gaps(part):
    """More gaps than an incarnation keeps apart. None may be forgotten, also after a restart."""
    cluster, rng = part.deploy("a", heap=192).up(), random.Random(part.seed)
    book, t, lines, gaps = Book(cluster), now() - DAY, [], []

    def plain(op, at, **more):
        line = book.line("app", at, {}, op=op, **more)
        return {f: v for f, v in line.items() if f not in ("relation", "key") and v != {}}

    lines.append(book.line("app", t, {}))
    for _ in range(10_000):
        t += rng.randint(1, 5) * SECOND
        gap = {"stream": "state", "from": iso(t), "to": iso(t + 1000), "reason": "x" * 200}
        lines += [plain("gap", t + 1000, value=gap), book.line("app", t + 1001, {})]
        lines.append(plain("restated", t + 1002))
        gaps.append(t + 500)
    for first in range(0, len(lines), 5000):
        book.save(lines[first : first + 5000])
    book.save([book.progress("app", now())])
    for what in ("in memory", "after a kill"):
        denied = [t for t in rng.sample(gaps, 200) if listed(cluster, "a", "app", until=t)]
        part.fact("P18", f"gaps that are called known ({what})", 0, len(denied))
        known = listed(cluster, "a", "app", until=t + 10 * SECOND)
        part.fact("P50", f"a listing after 10,000 gaps ({what})", [line_id(lines[-2])], known)
        seal(cluster)
        cluster.stop("a")
        cluster.up()


class Citations:
    """An app rewrites keys and restarts, long ago. Other devices cite them by key, even later."""

    def __init__(self, cluster, rng):
        self.book, self.rng, self.t = Book(cluster), rng, (now() - 20 * DAY) & ~1
        self.began, self.incarnation = self.t, 1
        self.versions, self.expected = defaultdict(list), {}

    def rewrite(self, key, op="insert"):
        self.t += SECOND
        value = {"v": self.rng.randrange(3)}
        line = self.book.line("app", self.t, {"k": key}, value, "r", op, self.incarnation)
        self.versions[key].append((self.t, line_id(line), op))
        return line

    def more_history(self):
        lines = []
        for _ in range(self.rng.randint(1, 4)):
            for _ in range(self.rng.choice([3, 40, 400])):
                op = self.rng.choice(["insert", "insert", "insert", "delete"])
                lines.append(self.rewrite(self.rng.randrange(6), op))
            if self.rng.random() < 0.5:
                self.t += SECOND
                lines.append(self.book.progress("app", self.t, self.incarnation))
                self.incarnation += 1
                lines += [self.rewrite(key) for key in range(6)]
                last = self.book.line("app", self.t, {}, incarnation=self.incarnation)
                own = ("device", "incarnation", "seq", "time")
                lines.append({field: last[field] for field in own} | {"op": "restated"})
        self.t += SECOND
        self.book.save([*lines, self.book.progress("app", self.t, self.incarnation)])

    def cite(self, book, count, keep):
        """With `keep`, the citing records have keys of their own, so they and their causes stay."""
        device, lines = f"tor-{len(self.expected)}", []
        for t in sorted(self.rng.randrange(self.began, self.t) | 1 for _ in range(count)):
            key = self.rng.randrange(6)
            if place := bisect_right(self.versions[key], (t,)):
                cause = {"device": "app", "relation": "r", "key": {"k": key}}
                how = {"op": "derive", "rule": "copy", "causes": [cause]}
                lines.append(book.line(device, t, {"n": t} if keep else {}, {"t": t}, **how))
                self.expected[line_id(lines[-1])] = self.versions[key][place - 1][1]
        book.save([*lines, book.progress(device, self.t + 1)])

    def check(self, part, cluster, what):
        wrong, complete = [], 0
        for name, version in self.expected.items():
            tree = ask(cluster, self.rng.choice(list(cluster.processes)), "explain", id=name)
            causes = [v["id"] for v in tree.get("vertices", []) if v["device"] == "app"]
            complete += bool(tree.get("complete"))
            if tree.get("complete") and causes != [version]:
                wrong.append(f"{name} cites {causes}, not {version}")
        words = f"citations by key that get another version ({what}; {complete} complete)"
        part.fact(["P10", "P34"], words, [], wrong[:3])


def citations_through_sweeps(part):
    """Many sweeps, with nodes away or emptied. Then a restored cluster, and an exported copy."""
    cluster, rng = part.deploy("abc", settings=SWEEPING).up(), random.Random(part.seed)
    past = Citations(cluster, rng)
    for turn in range(10):
        past.more_history()
        away = rng.choice(["a", "b", "c", None])
        if away:
            cluster.stop(away, how=rng.choice([signal.SIGKILL, signal.SIGTERM]))
        past.more_history()
        past.cite(past.book, 5, keep=True)
        time.sleep(6)
        if away and rng.random() < 0.4:
            empty(cluster.data(away))
        cluster.up(away) if away else None
        past.cite(past.book, 30, keep=False)
        past.check(part, cluster, f"turn {turn}")
    need(lambda: ask(cluster, "a", "status")["retention"]["changes"], "a sweep", 0)
    backup = back_up(part, cluster)
    feed = list(map(json.loads, cluster.run("export", "--device", "app")[1].splitlines()))
    cluster.stop(*"abc")
    copy = part.deploy("z", "copy").up()
    part.fact("P49", "an export after many sweeps is recorded", 0, record(copy, feed)[0])
    for what, other in (("restored", restored(part, backup, "x").up()), ("copied", copy)):
        past.cite(Book(other), 300, keep=True)
        past.check(part, other, what)


def heaps(run):
    in_parts(run, heavy_exports, long_proofs, long_journal, many_gaps)


def citations(run):
    in_parts(run, citations_through_sweeps)
