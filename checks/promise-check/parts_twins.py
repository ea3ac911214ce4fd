"""A fabric of 72 devices is written in real time while nodes fail, and every node is asked all
kinds of read. Each complete answer is then held to a model, and to a fault-free node with the same
history."""

import random
import shutil
import signal
import threading
import time

import overlaps
from client import LAST
from cluster import must
from faults import empty
from overlaps import APP, REPO, Overlaps
from parts import claim, deploy, end, equip, freeze, get, loop, part, post, release, using
from phase_overlaps import lines_of
from quiet import Book, ask, need, progress, progress_after
from record import SECOND, background, iso, micros, now, wait_for

ROUND = overlaps.ROUND = 10 * SECOND
FIELDS = {
    "why": ("verdict", "loss", "causes", "trigger", "confirmed", "vertices"),
    "trace": ("forward", "reply"),
    "tuples": ("records", "truncated"),
    "changes": ("records", "truncated"),
    "lines": ("records",),
    "explain": ("roots", "vertices"),
    "losses": ("pairs",),
}


class Live:
    Fabric = Overlaps

    def __init__(self, part, cluster, seconds=240, pairs=17):
        self.part, self.cluster, self.rng = part, cluster, random.Random(f"{part.seed} {part.name}")
        start = now() // SECOND * SECOND - 2 * ROUND
        starts = range(start, start + seconds * SECOND, ROUND)
        self.began, by_key = start - 70 * SECOND, self.rng.random() < 0.5
        self.fabric = self.Fabric(self.rng, starts, pairs, True, by_key, True, began=self.began)
        self.script, self.last = self.fabric.script, starts[-1]
        self.lines = {
            d: [(micros(row["time"]), row) for row in lines_of(d, s)]
            for d, s in self.script.streams.items()
        }
        self.sent, self.marks = dict.fromkeys(self.lines, 0), dict.fromkeys(self.lines, 0)
        self.stop, self.answers, self.fault, self.cut, self.old = (
            threading.Event(),
            [],
            "no fault",
            {},
            set(),
        )
        devices, self.book = list(self.lines), Book(cluster)
        self.threads = [
            loop(self.stop, lambda g=devices[n::4]: self.write(g), 0.25) for n in range(4)
        ]
        need(lambda: all(self.marks.values()), "the first records", 90)

    def write(self, devices):
        t, body, ends = now() | 1, [], {}
        for device in devices:
            lines, n = self.lines[device], self.sent[device]
            while n < len(lines) and lines[n][0] <= t:
                n += 1
            first = self.sent[device]
            if self.rng.random() < 0.3 and first:  # the last record again, as the manual advises
                first -= 1 + ("seq" not in lines[first - 1][1])
            body += [line for _, line in lines[first:n]] + [progress_after(lines[n - 1][1], t)]
            ends[device] = n
        for node in random.sample(list(self.cluster.client.members), 3):
            status, reply = post(self.cluster, node, body, 1.5 if all(self.marks.values()) else 20)
            claim(
                "P16",
                "a sound line is not called bad",
                not reply.get("refusal", {}).get("bad") or node in self.old,
                f"{self.fault}: {node} {reply}",
            )
            if status == 200:
                self.sent |= ends
                self.marks |= dict.fromkeys(devices, t)
                return

    def question(self):
        rng, t = random, now()
        pair = rng.choice(self.fabric.pairs)
        until = rng.choice(
            [None, None, t - rng.randrange(4 * SECOND), rng.randrange(self.began + 40 * SECOND, t)]
        )
        since = ((until or t) - rng.choice([5, 12, 30]) * SECOND) | 1
        at = {"at": iso(until | 1)} if until else {}
        window = {"since": iso(since)} | ({"until": iso(until | 1)} if until else {})
        racks, switch = {"src": pair.src, "dst": pair.dst}, rng.choice(pair.tors + pair.spines)
        device, relation = rng.choice(
            [(REPO, "filter"), (APP, "path_plan"), (switch, "acl"), (switch, "route")]
        )
        entry = rng.choice(
            [e for e in self.script.streams[switch] if e.t < t and "key" in e.line][-6:]
        ).line
        return rng.choice(
            [("why", racks | window)] * 5
            + [("trace", racks | at)] * 3
            + [
                (
                    "tuples",
                    {"device": device, "relation": relation, "limit": 1000}
                    | {k: v for k, v in window.items() if k == "until" or t % 2},
                )
            ]
            * 3
            + [
                ("changes", window | {"limit": 1000}),
                ("status", {}),
                ("export", {"device": switch}),
            ]
            + [("explain", {"id": "{device}/{incarnation}/{seq}".format(**entry)})]
            + [
                (
                    "explain",
                    {
                        "device": switch,
                        "relation": entry["relation"],
                        "key": entry["key"],
                        "at": iso((until or t - SECOND) | 1),
                    },
                )
            ]
            + [
                (
                    "lines",
                    {"device": REPO, "file": f"pods/{pair.src}.conf", "line": rng.randrange(1, 300)}
                    | at,
                )
            ]
        )

    def ask(self, node):
        route, query = self.question()
        asked, sent, fault = now(), dict(self.sent), self.fault
        status, answer = get(self.cluster, node, route, query, timeout=25)
        cut_off, case = "fabricwise-cut-off" in LAST.headers, f"{fault}: {node} {route} {query}"
        if status and asked > self.cut.get(node, 2**62) + 4 * SECOND:
            claim("P93", "a node that is cut off says so", cut_off, f"{case} {status}")
        if status != 200 or node in self.old:
            return time.sleep(0.2)
        if route == "status":
            claim(
                "P92 P12",
                "status is as of now",
                cut_off or micros(answer["time"]) > asked - 2 * SECOND,
                f"{case} {answer['time']}",
            )
            claim(
                "P90 P12",
                "a complete status lists every device",
                not answer["complete"] or len(answer["devices"]) == len(self.lines),
                case,
            )
        elif route == "export" and answer["next"] is None and answer["incomplete"] is None:
            lines = [row for _, row in self.lines[query["device"]]]

            def ids(some):
                return [
                    (row["incarnation"], row["seq"], row.get("key", {}), row.get("value", {}))
                    for row in some
                    if "seq" in row
                ]

            got, truth = ids(answer["lines"]), ids(lines)
            due = [
                row
                for t, row in self.lines[query["device"]][: sent[query["device"]]]
                if t < asked - 30 * SECOND
            ]
            claim(
                "P90 P153",
                "a whole export is the true records",
                got == truth[: len(got)] and len(got) >= len(ids(due)),
                case,
            )
        elif answer.get("complete"):
            if "id" not in query and route != "explain":
                wanted, stated = (
                    micros(query.get("until") or query.get("at")),
                    micros(answer.get("at") or answer["window"]["until"]),
                )
                early = (min(wanted or asked, asked) - stated) / SECOND
                most = (
                    0
                    if wanted and wanted < asked - 10 * SECOND and route != "why"
                    else 4.5
                    if wanted or route != "why"
                    else 5.5
                )
                claim(
                    "P115 P92",
                    "a complete answer ends about when it was asked",
                    cut_off or early <= most,
                    f"{case} asked {iso(asked)}: {early} s early",
                )
            self.answers.append((route, query, answer, case))

    def watch(self, nodes):
        self.threads += [
            loop(self.stop, lambda n=n: self.ask(n), 0.2) for n in nodes for _ in range(2)
        ]

    def suffer(self, kind, node, seconds=6):
        cluster, self.fault = self.cluster, f"{kind} {node}"
        cluster.record.add("suffered", name=self.fault, at=now())
        others = [n for n in cluster.processes if n != node]
        if kind == "pause":
            (
                cluster.signal(node, signal.SIGSTOP),
                time.sleep(seconds),
                cluster.signal(node, signal.SIGCONT),
            )
        elif kind == "freeze":
            (
                freeze(cluster, [node], seconds, True),
                time.sleep(2),
                cluster.machines[node].set_wall_clock(0),
            )
        elif kind in ("both", "in", "out"):
            cluster.network.cut(node, kind)
            self.cut = {node: now()} if kind == "both" else {}
            time.sleep(seconds)
            if self.cut:
                status = get(cluster, node, "nodes")[0]
                claim(
                    "P93",
                    "a node that is cut off says so",
                    not status or "fabricwise-cut-off" in LAST.headers,
                    f"{node} nodes {status}",
                )
                claim(
                    "P93",
                    "a command prefers another node's reply",
                    '"complete":true' in cluster.run("status", "--json")[1].replace(" ", ""),
                    node,
                )
            self.cut = {}
            cluster.network.heal(node)
        elif kind == "thin_cable":
            cluster.network.limit(node, "300kbit")
            time.sleep(seconds)
            cluster.network.limit(node, None)
        elif kind in ("slow_disk", "stuck_disk"):
            (
                cluster.machines[node].set_sync_delay(0.7 if kind == "slow_disk" else 4),
                time.sleep(seconds),
                cluster.machines[node].set_sync_delay(0),
            )
        else:
            cluster.stop(node)
            if kind != "kill":
                empty(cluster.data(node))
            if kind == "old":
                shutil.copytree(cluster.host(node) / "copy", cluster.data(node), dirs_exist_ok=True)
            time.sleep(seconds)

            def ready():
                return all(map(cluster.ready, others))

            claim("P155", "one death leaves the others ready", wait_for(ready, 10), self.fault)
            cluster.start(node)
        claim("P31", "all is well within 60 s", wait_for(cluster.well, 60), self.fault)
        self.fault = f"after {self.fault}"
        time.sleep(1.5)

    def copy_disk(self, node):
        self.cluster.signal(node, signal.SIGSTOP), time.sleep(0.3)
        shutil.copytree(self.cluster.data(node), self.cluster.host(node) / "copy")
        self.cluster.signal(node, signal.SIGCONT)

    def finish(self, promises, swept=False):
        time.sleep(3)
        end(self.stop, self.threads)
        if not swept:
            for device, lines in self.lines.items():
                from quiet import content, line_id

                self.book.kept[device] = {
                    line_id(row): content(row)
                    for _, row in lines[: self.sent[device]]
                    if "seq" in row
                }
            self.book.audit(
                ["P1", "P153", *(p for p in promises.split() if p == "P156")],
                "every node has every record",
                self.cluster.client.members,
            )
        self.cluster.stop(*self.cluster.processes)
        twin, t = self.part.deploy("z", "twin", heap=768).up(), now() | 1
        for device, lines in self.lines.items():
            due = [line for at, line in lines if at <= t]
            Book(twin).save(due + [progress(device, t, due[-1]["incarnation"])])
        need(lambda: len(self.answers) > 50, "50 complete answers", 0)
        random.shuffle(self.answers)
        deadline, pairs = time.monotonic() + 25, {p.src: p for p in self.fabric.pairs}

        def compare(answers):
            for route, query, answer, case in answers:
                if time.monotonic() > deadline:
                    return
                again = dict(query)
                if route in ("trace", "lines"):
                    again["at"] = answer.get("at") or answer["window"]["until"]
                elif route != "explain":
                    again |= {
                        k: answer["window"][k]
                        for k in ("since", "until")
                        if k == "until" or k in query
                    }
                status, other = get(twin, "z", route, again)
                if route == "trace":
                    pair, at = pairs[query["src"]], micros(answer["at"])
                    if not any(s.began - 1000 <= at <= s.ended + 1000 for s in pair.steps):
                        truth = len(
                            pair.lost([s for s in pair.steps if s.began < at][-1].state)
                        ) / len(pair.flows)
                        lost = sum(
                            way["share"]
                            for way in answer["forward"]
                            if way["outcome"] != "delivered"
                        )
                        claim(
                            "P134 P114",
                            "trace loses the model's share",
                            abs(lost - truth) < 1e-3,
                            f"{case} {lost} not {truth}",
                        )
                if not other.get("complete"):
                    twin.record.add(
                        "unmatched", case=case, again=again, missing=other.get("missing") or other
                    )
                    continue
                fields = ("verdict", "causes") if swept and route == "why" else FIELDS[route]
                if changed := [f for f in fields if answer[f] != other[f]]:
                    twin.record.add("differs", case=case, again=again, live=answer, twin=other)
                claim(
                    promises,
                    f"a complete {route} is as on a fault-free node",
                    not changed,
                    f"{case} {changed}",
                )

        for thread in [background(compare, self.answers[n::3]) for n in range(3)]:
            thread.join()


@part
def twin_faults(part):
    live = Live(part, deploy(part, "abcd", heap=512).up())
    live.watch("abcd")
    live.copy_disk(old := live.rng.choice("abcd"))
    kinds = ["pause", "kill", "both", "in", "out", "freeze", "slow_disk", "empty", "old"]
    for kind in live.rng.sample(kinds, len(kinds)):
        live.suffer(kind, old if kind == "old" else live.rng.choice("abcd"))
    live.finish("P90 P113 P114")


@part
def twin_sweeps(part):
    ages = {f"{tier}.age": "20s" for tier in ("changes", "counts", "packets")} | {"min_stay": "2s"}
    live = Live(part, deploy(part, "abcd", heap=512, settings=ages).up())
    live.watch("abcd")
    live.copy_disk(old := live.rng.choice("abcd"))
    for kind in live.rng.sample(["pause", "kill", "both", "empty"], 4) + ["old"]:
        live.suffer(kind, old if kind == "old" else live.rng.choice("abcd"), 8)
    need(lambda: ask(live.cluster, "a", "status")["retention"]["changes"], "a sweep", 30)
    live.finish("P90 P116 P148", swept=True)


@part
def twin_members(part):
    cluster = deploy(part, "abc", heap=512).up()
    live = Live(part, cluster)
    live.watch("abc")

    def settled():
        return (view := cluster.view("c")) and not any(n["moving"] for n in view.values())

    cluster.addresses["d"], live.fault = part.network.add("d"), "add d"
    must("node", "add", f"d={cluster.addresses['d']}", "--cluster", cluster.admin)
    cluster.deploy("d"), equip(cluster, "d"), cluster.start("d"), cluster.client.members.append("d")
    live.watch("d")
    need(lambda: cluster.view("c").get("d", {}).get("shards"), "d to get a shard", 90)
    live.suffer("kill", live.rng.choice("abd"), 3)
    need(settled, "the moves", 90)
    live.fault = "drain a"
    drain = background(lambda: cluster.run("node", "drain", "a"))
    time.sleep(3)
    live.suffer("pause", live.rng.choice("abd"), 4)
    drain.join()
    need(lambda: settled() and not cluster.view("c")["a"]["shards"], "the drain", 90)
    live.finish("P90 P114 P153")


@part
def twin_upgrade(part):
    commit = "ca6e27d9"
    with using(release(commit)):
        cluster = deploy(part, "abc", heap=512).up()
    cluster.client.mixed = True
    live = Live(part, cluster)
    live.old = set("abc")
    live.watch("abc")
    for node in "abc":
        live.fault = f"upgrade {node} from {commit}"
        cluster.stop(node, how=signal.SIGTERM)
        live.old.discard(node)
        cluster.start(node)
        claim(
            "P156", "an upgraded node is well within 60 s", wait_for(cluster.well, 60), live.fault
        )
        t = now()
        claim(
            "P156 P159",
            "writes go on",
            wait_for(lambda: min(live.marks.values()) > t, 15),
            live.fault,
        )
        time.sleep(6)
        if node == "b":
            live.suffer("pause", "a", 4)
    with using(release(commit)):
        code, out, errors = cluster.run("export", "--device", "tor-1")
    claim(
        "P159",
        "an earlier command exports from today's nodes",
        code == 0 and '"link"' in out,
        errors,
    )
    cluster.stop("a", how=signal.SIGTERM)
    older = "1c5b57d"  # The last release with another format of the store.
    with using(release(older)):
        cluster.start("a")
    claim("P158", "an earlier release refuses a later folder", wait_for(cluster.ended, 30), older)
    cluster.stop("a"), cluster.up("a")
    live.finish("P156 P157")
