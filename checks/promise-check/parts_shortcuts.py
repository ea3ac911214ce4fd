"""What nodes keep in memory or pack away must give what the raw records give."""

import json
import random
import shutil
import signal
import subprocess
import threading
import time

import cluster as clusters
from client import LAST
from cluster import must
from faults import empty
from overlaps import APP, REPO, Overlaps
from parts import SWEEPING, boot, claim, deploy, end, get, loop, part, post, release, using
from parts_nodes import note
from parts_twins import FIELDS, ROUND, Live
from quiet import (
    DAY,
    Book,
    ask,
    content,
    export,
    has_expired,
    line_id,
    need,
    progress,
    progress_after,
)
from record import SECOND, background, iso, micros, now, wait_for
from script import slot

SHORT = {f"{tier}.age": "20s" for tier in ("changes", "counts", "packets")} | {"min_stay": "2s"}
LEAST_COMPARED = 20
COMPARED = FIELDS | {"incidents": ("incidents",), "traffic": ("spans",)}


def pinned(route, query, answer):
    """The same question about the time that the answer says it is of."""
    if route in ("trace", "lines"):
        return query | {"at": answer.get("at") or answer["window"]["until"]}
    ends = (
        [] if route == "explain" else [k for k in ("since", "until") if k == "until" or k in query]
    )
    return query | {k: answer["window"][k] for k in ends}


def compare(promises, what, answers, twin, seconds=70):
    """Holds answers to those of a node that got the same records without a fault."""
    known, compared, deadline = {}, [], time.monotonic() + seconds

    def some(share):
        for route, query, answer, case in share:
            again = pinned(route, query, answer)
            key = route, json.dumps(again, sort_keys=True)
            if key not in known and time.monotonic() < deadline:
                known[key] = get(twin, "z", route, again, timeout=40)[1]
            if "complete" not in (other := known.get(key, {})):
                continue
            compared.append(case)
            # A node may give any pair and window for which `why` names the incident's causes.
            for row in answer.get("incidents", []):
                asked = row.pop("example") | row.pop("example_window")
                key = "why", json.dumps(asked, sort_keys=True)
                if key not in known:
                    known[key] = get(twin, "z", "why", asked, timeout=40)[1]
                same = known[key].get("causes") == row["causes"]
                claim(promises, "an incident's example has its causes", same, f"{case} {asked}")
            for row in other.get("incidents", []):
                row.pop("example", None), row.pop("example_window", None)
                # `losing` may be 8 s behind.
                if micros(row["began"] or iso(0)) > micros(again["until"]) - 8 * SECOND:
                    for live in answer["incidents"]:
                        if live["id"] == row["id"]:
                            live["losing"] = max(live["losing"], row["losing"])
            changed = [f for f in ("complete", *COMPARED[route]) if answer[f] != other[f]]
            if changed:
                twin.record.add("differs", case=case, again=again, live=answer, twin=other)
            claim(
                promises, f"{what} {route} is as on a fresh node", not changed, f"{case} {changed}"
            )

    for thread in [background(some, answers[n::2]) for n in range(2)]:
        thread.join()
    unanswered = [key for key, reply in known.items() if "complete" not in reply]
    claim(promises, "the fresh node answers what the others did", not unanswered, unanswered[:3])
    need(lambda: len(compared) >= LEAST_COMPARED, f"{LEAST_COMPARED} answers to compare", 0)


class Restless(Overlaps):
    """Eight or nine more devices restart in each round."""

    def commit(self, pair, lines, delay=15_000):
        super().commit(pair, lines, delay)
        if delay and pair is self.pairs[-1]:
            self.script.t += ROUND // 5
            switches = [s for p in self.pairs for s in p.tors + p.spines]
            others = self.rng.sample([REPO, APP], self.rng.random() < 0.3)
            for device in self.rng.sample(switches, 8) + others:
                list(self.script.restart(device, 0, gap_line=False))


class Spooled(Live):
    """A device that restarts sends the end of its old incarnation some seconds after the new one.

    Most questions are asked again and again, so that nodes answer from what they have kept.
    """

    Fabric = Restless

    def __init__(self, part, cluster):
        self.pool, self.late, self.spools = [], {}, 0
        super().__init__(part, cluster, seconds=130)

    def write(self, devices):
        t, body, ends, handed = now() | 1, [], {}, []
        for device in devices:
            lines, n = self.lines[device], self.sent[device]
            while n < len(lines) and lines[n][0] <= t:
                n += 1
            held = [s for s in self.spools_of(device) if s["from"] <= t and not s["sent"]]
            rows = [
                row
                for at, row in lines[self.sent[device] : n]
                if not any(s["from"] <= at < s["to"] for s in held)
            ]
            for spool in held:
                if spool["due"] <= t:
                    body += [row for at, row in lines if spool["from"] <= at < spool["to"]]
                    handed.append(spool)
            body += rows
            if not any(s["from"] <= t < s["to"] for s in held):
                body.append(progress_after(lines[n - 1][1], t))
            ends[device] = n
        for node in random.sample(list(self.cluster.client.members), 3):
            status, reply = post(self.cluster, node, body, 3 if all(self.marks.values()) else 20)
            bad = reply.get("refusal", {}).get("bad")
            claim("P16", "a late line is not called bad", not bad, f"{self.fault}: {node} {reply}")
            if status == 200:
                self.sent |= ends
                self.marks |= dict.fromkeys(devices, t)
                for spool in handed:
                    spool["sent"] = True
                    self.spools += 1
                return

    def spools_of(self, device):
        if device not in self.late:
            self.late[device], floor = [], now() + 5 * SECOND
            for restart in self.script.restarts[device]:
                begins = max(floor, restart.up - self.rng.choice([6, 9, 18]) * SECOND)
                due = restart.up + self.rng.choice([2, 6, 14]) * SECOND
                if begins < restart.up:
                    self.late[device].append(
                        {"from": begins, "to": restart.up, "due": due, "sent": False}
                    )
                floor = max(floor, due + 2 * SECOND)
        return self.late[device]

    def question(self):
        if self.pool and random.random() < 0.6:
            return random.choice(self.pool[-40:])
        route, query = super().question()
        if route in COMPARED and ("until" in query or "at" in query):
            self.pool.append((route, query))
        return route, query

    def ask(self, node):
        route, query = self.question()
        fault, asked = self.fault, now()
        status, answer = get(self.cluster, node, route, query, timeout=25)
        if status != 200:
            time.sleep(0.2)
        elif route in COMPARED and answer["complete"]:
            case = f"{fault}: {node} {route} {query} asked {iso(asked)}"
            self.answers.append((route, query, answer, case))


def fresh_node(part, live):
    twin, t = part.deploy("z", "twin", heap=768).up(), now() | 1
    for lines in live.lines.values():
        due = [line for at, line in lines if at <= t]
        Book(twin).save([*due, progress_after(due[-1], t)])
    return twin


@part
def late_spools(part):
    among_spools(part, ["pause", "kill", "both", "empty", "old"], 6)


@part
def lagging_homes(part):
    """A node that is behind stays the home of its devices, and another tells of them too."""
    among_spools(part, ["stuck_disk", "stuck_disk", "thin_cable", "slow_disk"], 14)


def among_spools(part, kinds, seconds):
    cluster = deploy(part, "abcd", heap=512).up()
    live = Spooled(part, cluster)
    live.watch("abcd")
    live.copy_disk(old := live.rng.choice("abcd"))
    time.sleep(15)
    for kind in live.rng.sample(kinds, len(kinds)):
        if now() < live.last:
            live.suffer(kind, old if kind == "old" else live.rng.choice("abcd"), seconds)
            time.sleep(5)
    need(lambda: all(s["sent"] for some in live.late.values() for s in some), "the spools", 130)
    time.sleep(3)
    end(live.stop, live.threads)
    live.stop = threading.Event()
    writer = loop(live.stop, lambda: live.write(list(live.lines)), 0.25)
    need(lambda: min(live.marks.values()) > now() - SECOND, "marks")
    warm = []

    def again(node):
        for route, query in live.pool[:: max(1, len(live.pool) // 120)]:
            status, answer = get(cluster, node, route, query, timeout=40)
            if status == 200:
                warm.append((route, query, answer, f"at the end: {node} {route} {query}"))

    for thread in [background(again, node) for node in "abcd"]:
        thread.join()
    end(live.stop, [writer])
    for device, lines in live.lines.items():
        rows = [row for _, row in lines[: live.sent[device]] if "seq" in row]
        live.book.kept[device] = {line_id(row): content(row) for row in rows}
    live.book.audit(["P1"], f"every node has every record, with {live.spools} late spools")
    cluster.stop(*cluster.processes)
    twin = fresh_node(part, live)
    compare("P90", "after the spools, a warm node's", warm, twin, 30)
    random.shuffle(live.answers)
    compare("P90", "among late spools, a complete", live.answers, twin)


def audit_swept(live, promises):
    """Each node has what is inside the window, and all that it exports is true."""
    cluster = live.cluster
    for node in cluster.processes:
        for device, lines in live.lines.items():
            due, pages = lines[: live.sent[device]], []
            wait_for(lambda: pages.append(export(cluster, node, device)) or pages[-1], 20)
            floor = now() - 20 * SECOND
            shown = {line_id(row): content(row) for row in pages[-1] or [] if "seq" in row}
            for at, row in due:
                if "seq" not in row:
                    continue
                found, name = shown.get(line_id(row)), line_id(row)
                if "key" in row and at < floor:
                    standing = live.script.version_at(
                        device, slot(row["relation"], row["key"]), now()
                    )
                    must_stay = (
                        standing and standing.id == name and row["op"] in ("insert", "derive")
                    )
                else:
                    must_stay = at >= floor
                if must_stay:
                    what = "a record that is recent or in force is kept"
                    claim(promises, what, found == content(row), f"{node} {name} {found}")


@part
def upgrade_in_sweeps(part):
    """Slow disks draw each sweep out, so that a node is stopped or killed in the middle of one."""
    with using(release("ca6e27d9")):
        cluster = deploy(part, "abc", heap=512, settings=SHORT).up()
    cluster.client.mixed = True
    live = Live(part, cluster)
    live.old = set("abc")
    live.watch("abc")

    def withholds(node):
        return '"going"' in (cluster.data(node) / "sweeps.json").read_text()

    need(lambda: ask(cluster, "a", "status").get("retention", {}).get("changes"), "a sweep", 90)
    for node in live.rng.sample("abc", 3):
        live.fault = f"upgrade {node}"
        if len(live.old) == 3:
            for machine in cluster.machines.values():
                machine.set_sync_delay(0.15)
            deadline = time.monotonic() + 60
            while not withholds(node) and time.monotonic() < deadline:
                time.sleep(0.005)
        cluster.stop(node, how=signal.SIGKILL if len(live.old) == 3 else signal.SIGTERM)
        need(lambda: len(live.old) < 3 or withholds(node), "a kill inside a sweep", 0)
        for machine in cluster.machines.values():
            machine.set_sync_delay(0)
        live.old.discard(node)
        cluster.start(node)
        claim("P156", "an upgraded node is well within 60 s", wait_for(cluster.well, 60), node)
        t = now()
        claim("P156", "writes go on", wait_for(lambda: min(live.marks.values()) > t, 15), node)
        time.sleep(8)
    t = now() - 20 * SECOND

    def floor():
        return micros(ask(cluster, "a", "status").get("retention", {}).get("changes")) or 0

    claim("P156", "sweeps go on after the upgrade", wait_for(lambda: floor() > t, 60))
    audit_swept(live, "P1 P156")
    live.finish("P156 P157", swept=True)


@part
def two_miss_a_sweep(part):
    """Both nodes of a zone miss a sweep. The others may be refilled before the two return."""
    zones = {"a": "east", "b": "east", "c": "west", "d": "north"}
    cluster = deploy(part, "abcd", heap=512, settings=SWEEPING, zones=zones).up()
    live = Live(part, cluster, seconds=30)
    old, rng = now() - 20 * DAY, live.rng

    def at(i, s):
        return old + i * SECOND + s

    def write(lines):
        need(lambda: post(cluster, "c", lines)[0] == 200, "an acknowledgement")

    for turn, how in enumerate(["pause", *rng.sample(["cut", "kill", "refills", "pause"], 3)]):
        devices = [f"{how}{turn}-{n}" for n in range(12)]
        write(
            [
                note(d, i, s, at(i, s), f"true {i} {s}")
                for d in devices
                for i in range(1, 7)
                for s in (1, 2)
            ]
        )
        gone = [f"{d}/{i}/{s}" for d in devices for i, s in ((3, 1), (1, 2))]
        for node in "ab":  # so that they have them in memory
            for name in gone:
                ask(cluster, node, "explain", id=name)
        for node in "ab":
            if how == "pause":
                cluster.signal(node, signal.SIGSTOP)
            elif how == "cut":
                part.network.cut(node, "both", "cd")
            else:
                cluster.stop(node)
        write(
            [
                r
                for d in devices
                for r in (note(d, 6, 2, at(6, 2), "true 6 2"), progress(d, now(), 6))
            ]
        )
        need(lambda: all(has_expired(cluster, n, i) for n in "cd" for i in gone), "a sweep", 90)
        citer = f"citer-{turn}"
        write(
            [
                note(citer, 1, n + 1, now(), "", n, op="derive", rule="x", causes=[name])
                for n, name in enumerate(gone)
            ]
        )
        stop, back = threading.Event(), [2**62]

        def look(node):
            n, asked = random.randrange(len(gone)), now()
            root = random.choice([gone[n], f"{citer}/1/{n + 1}"])
            answer = get(cluster, node, "explain", {"id": root}, 20)[1]
            if answer.get("vertices") is not None and "fabricwise-cut-off" not in LAST.headers:
                shown = gone[n] in [v["id"] for v in answer["vertices"]]
                case = f"{how}: {node} {root}, {(asked - back[0]) / SECOND:.2f} s after its return"
                claim("P148", f"no expired cause is shown after a {how}", not shown, case)
            elif not answer.get("vertices"):
                time.sleep(0.05)

        def rival():
            device, i = random.choice(devices), random.randrange(2, 6)
            post(cluster, random.choice("abcd"), [note(device, i, 1, at(i, 1), "rival")], 20)

        if how == "refills":
            cluster.stop("c", "d"), empty(cluster.data(rng.choice("cd"))), cluster.start("c", "d")
        threads = [loop(stop, lambda n=n: look(n), 0.02) for n in "aaaabbbbcd"]
        threads.append(loop(stop, rival, 0.05))
        time.sleep(0.5)
        back[0] = now()
        for node in "ab":
            if how == "pause":
                cluster.signal(node, signal.SIGCONT)
            elif how == "cut":
                part.network.heal(node)
            else:
                cluster.start(node)
        need(cluster.well, "all nodes", 120), time.sleep(4), end(stop, threads)
        for node in "abcd":
            for name in gone:
                expired = wait_for(lambda: has_expired(cluster, node, name), 10)
                claim("P148", "an expired record stays so", expired, f"{how}: {node} {name}")
            for device in devices:
                text = str(export(cluster, node, device))
                fine = "rival" not in text and "true 6 2" in text
                claim(
                    "P6 P148",
                    "a swept device has only its true records",
                    fine,
                    f"{how}: {node} {text}",
                )


TRAFFIC = """
seed: {seed}
duration_s: {seconds}
fabric:
  pod_groups: [{{pods: 4, tors_per_pod: 14, planes: [0, 1]}}]
  spines_per_plane: 2
tables: {{routes: {{tor: 70, agg: 70, spine: 70}}, config_lines_per_app: 100}}
change_rate:
  phases: [{{from: 0, to: {seconds}, per_s: 100}}]
  in_use_share: 0.1
traffic: {{packets_per_s: 5000, active_pairs: 400, zipf: 0.5, asked_pair_pps: 100}}
incidents:
- id: deny
  changes:
  - {{id: deny, at: 12, until: 18, kind: config, file: acl.conf, line: 9, stmt: {{type: acl,
     devices: tor-30, priority: 500, action: deny, src: 'rack:1', dst: 'rack:30'}}}}
  questions:
  - {{id: why, at: 17, src: 1, dst: 30, about: [0, 17], truth: {{verdict: cause, causes: [deny]}}}}
extra_incidents: {{count: {incidents}, between: [1, 100]}}
question_load: {{askers: 2, per_s: 1, between: [8, {seconds}], mix: {{faulty: 0.5, healthy: 0.5}}}}
must_hold: {{promises: [durable, closed, no_silent_loss, deterministic]}}
"""


def opened_archives(cluster, node):
    command = ["jcmd", str(cluster.processes[node].pid), "GC.class_histogram"]
    rows = subprocess.run(command, capture_output=True, text=True).stdout.splitlines()
    return sum(int(row.split()[1]) for row in rows if row.endswith("codec.CountsArchive"))


@part
def archived_counts(part):
    """Counts are sealed often, so that nodes archive them within a minute of their upgrade.

    What ca6e27d9 said of them must stay true through refills and a restore.
    """
    rng, stop, said = random.Random(part.seed), threading.Event(), {}
    (scenario := part.folder / "load.yaml").write_text(
        TRAFFIC.format(seed=part.seed, seconds=150, incidents=6)
    )
    with using(release("ca6e27d9")):
        cluster = deploy(part, "abc", heap=640).up()
        command = [clusters.COMMAND, "sim", "run", scenario, "--cluster", cluster.admin]
        sim = part.job("sim", *command, "--report", part.folder / "report.json")
    cluster.client.mixed = True

    def sent():
        spans = ask(cluster, "a", "traffic", src=1, dst=30, since="5s").get("spans", [])
        return any(span["sent"] for span in spans)

    need(sent, "traffic", 120)
    began = now()

    def look(where, node, question, when):
        route, src, dst, since, until = question
        answer = ask(where, node, route, src=src, dst=dst, since=iso(since), until=iso(until))
        if answer.get("complete"):
            found = answer["spans" if route == "traffic" else "packets"]
            if question in said:
                case = f"{node} {question}: {found} was {said[question]}"
                claim("P1 P156", f"{route} is the same {when}", found == said[question], case)
            elif any(span.get("sent", 1) for span in found):
                said[question] = found
        return answer.get("complete")

    def sample():
        if (until := now() - 4 * SECOND) > began and (not said or random.random() < 0.8):
            until = random.randrange(began, until)
            pair = (
                random.choice([q[1:3] for q in said] + [(1, 30)]) if random.random() < 0.3 else None
            )
            route = random.choice(["traffic"] * 5 + ["packets"])
            since = max(began - 2 * SECOND, until - random.choice([1, 7, 40]) * SECOND)
            question = route, *(pair or random.sample(range(56), 2)), since, until
            look(cluster, random.choice("abc"), question, "under load")
        elif said:
            look(cluster, random.choice("abc"), random.choice(list(said)), "under load")

    def all_again(where, when):
        questions = list(said)
        for question in rng.sample(questions, min(len(questions), 150)):
            node = rng.choice(list(where.processes))
            whole = wait_for(lambda: look(where, node, question, when), 5)
            claim("P1 P156", f"a complete answer is still so {when}", whole, f"{node} {question}")

    def seal(node):
        cluster.client.send(node, "/v1/seal", b"")

    threads = [loop(stop, lambda n=n: seal(n), 1) for n in "abc"] + [loop(stop, sample, 0.02)]
    time.sleep(50)
    for node in "abc":
        cluster.stop(node, how=signal.SIGTERM), cluster.up(node), time.sleep(4)
    cluster.stop("b"), cluster.up("b")
    need(lambda: sim.poll() is not None, "the simulator's end", 200)
    end(stop, threads)
    report = json.loads((part.folder / "report.json").read_text())
    cluster.record.add("agents", report=report)
    claim("P1 P156", "the simulator's promises hold", sim.returncode == 0)
    all_again(cluster, "once archived")
    opened = {node: opened_archives(cluster, node) for node in "abc"}
    cluster.record.add("archives", opened=opened, questions=len(said))
    need(lambda: any(opened.values()), "an archive to have been read", 0)
    must("backup", backup := part.folder / "backup", "--cluster", cluster.admin)
    for node in "abc":
        cluster.stop(node), empty(cluster.data(node)), cluster.up(node)
    all_again(cluster, "after every disk was refilled")
    cluster.stop(*"abc")
    restored = deploy(part, "z", "restored", heap=768)
    must("restore", backup, "--cluster", restored.host("z"))
    all_again(restored.up(), "in a restored backup")


@part
def agents_in_faults(part):
    """Real agents send flat batches while nodes fail. Answers are held to a restored backup's."""
    rng, stop, answers, fault = random.Random(part.seed), threading.Event(), [], ["no fault"]
    text = TRAFFIC.format(seed=part.seed, seconds=110, incidents=14)
    (scenario := part.folder / "load.yaml").write_text(text)
    cluster = deploy(part, "abc", heap=640).up()
    command = [clusters.COMMAND, "sim", "run", scenario, "--cluster", cluster.admin]
    sim = part.job("sim", *command, "--report", part.folder / "report.json")
    need(
        lambda: ask(cluster, "a", "traffic", src=1, dst=30, since="5s").get("spans"), "counts", 120
    )
    began, pool = now(), [{"src": 1, "dst": 30}]

    def look(node):
        since = {"since": iso(max(began, now() - random.choice([10, 30, 90]) * SECOND))}
        route = random.choice(["incidents", "losses", "traffic", "trace", "why", "why", "why"])
        pair = random.choice(pool)
        query = {"incidents": since, "losses": since, "trace": pair}.get(route, pair | since)
        case = f"{fault[0]}: {node} {route} {query} asked {iso(now())}"
        answer = get(cluster, node, route, query, timeout=45)[1]
        pool.extend(i["example"] for i in answer.get("incidents", []) if i["example"] not in pool)
        # An empty window waits for no counts, and shows the second around it once they have come.
        if answer.get("complete") and (route != "traffic" or len({*answer["window"].values()}) > 1):
            answers.append((route, query, answer, case))

    threads = [loop(stop, lambda n=n: look(n), 0.3) for n in "abc"]
    cluster.stop("c"), shutil.copytree(cluster.data("c"), copy := part.folder / "copy")
    cluster.up("c")
    for kind in rng.sample(["pause", "cut", "empty", "old", "boot", "all"], 6):
        if now() > began + 95 * SECOND:
            break
        node = "c" if kind == "old" else rng.choice("abc")
        cluster.record.add("suffered", name=f"{kind} {node}", at=now())
        fault[0] = f"{kind} {node}"
        if kind == "pause":
            (
                cluster.signal(node, signal.SIGSTOP),
                time.sleep(5),
                cluster.signal(node, signal.SIGCONT),
            )
        elif kind == "cut":
            part.network.cut(node, "both"), time.sleep(5), part.network.heal(node)
        else:
            cluster.stop(*(dead := "abc" if kind == "all" else node))
            if kind in ("empty", "old"):
                empty(cluster.data(node))
            if kind == "old":
                shutil.copytree(copy, cluster.data(node), dirs_exist_ok=True)
            if kind == "boot":
                boot(cluster, node)
            cluster.start(*dead)
        need(cluster.well, "all nodes", 90), time.sleep(4)
    need(lambda: sim.poll() is not None, "the simulator's end", 200)
    end(stop, threads)
    report = json.loads((part.folder / "report.json").read_text())
    cluster.record.add("agents", report=report)
    claim("P1", "the simulator's promises hold", not report["violations"], report["violations"])
    must("backup", backup := part.folder / "backup", "--cluster", cluster.admin)
    cluster.stop(*"abc")
    restored = deploy(part, "z", "restored", heap=1024)
    must("restore", backup, "--cluster", restored.host("z"))
    random.shuffle(answers)
    compare("P90", "under real agents, a complete", answers, restored.up(), 50)
