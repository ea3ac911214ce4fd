"""Set-up shared by the scripts about questions that leave the index.

Real nodes record a simulated fabric. The script asks at a fixed rate, and takes each question's cost from the
nodes' flight recorder: its thread's CPU (fabricwise.Work), and the reads that memory could not answer (fabricwise.Round).
"""

import bisect
import collections
import http.client
import json
import os
import queue
import random
import re
import shutil
import signal
import socket
import ssl
import statistics
import subprocess
import sys
import tempfile
import threading
import time
import traceback
import urllib.parse
from datetime import UTC, datetime

HERE = os.path.dirname(os.path.abspath(__file__))
ROOT = os.getcwd()
CONTROL = "--control" in sys.argv
WORK = tempfile.mkdtemp(prefix="fw-cliff-")
JAVA = os.environ["JAVA_HOME"] + "/bin/" if "JAVA_HOME" in os.environ else ""
CHILDREN, BEGAN = [], time.time()
RACKS, RACKS_IN_A_POD = 512, 32

EVENTS = """<?xml version="1.0"?><configuration version="2.0">%s</configuration>""" % "".join(
    f'<event name="fabricwise.{name}"><setting name="enabled">true</setting></event>'
    for name in ("Work", "Round", "FellBehind")
)
READER = """
import java.nio.file.Path;
import jdk.jfr.consumer.*;
public class Events {
  public static void main(String[] files) throws Exception {
    StringBuilder out = new StringBuilder();
    try (RecordingFile file = new RecordingFile(Path.of(files[0]))) {
      while (file.hasMoreEvents()) {
        RecordedEvent e = file.readEvent();
        String rest = switch (e.getEventType().getName()) {
          case "fabricwise.Work" -> "W\\t" + e.getLong("cpuNanos") + "\\t" + e.getString("request");
          case "fabricwise.Round" -> "R\\t" + e.getInt("reads") + "\\t" + e.getString("first") + (e.getBoolean("checked") ? "!" : "");
          case "fabricwise.FellBehind" -> "F\\t1\\t" + e.getString("reason");
          default -> null;
        };
        if (rest != null) {
          out.append(e.getThread() == null ? 0 : e.getThread().getJavaThreadId()).append('\\t')
              .append(e.getStartTime().getEpochSecond() + e.getStartTime().getNano() / 1e9).append('\\t')
              .append(e.getDuration().toNanos()).append('\\t').append(rest).append('\\n');
        }
      }
    }
    System.out.print(out);
  }
}
"""


class SetupFailed(Exception):
    pass


def say(*words):
    print("%6.1f" % (time.time() - BEGAN), *words, flush=True)


def iso(seconds):
    return datetime.fromtimestamp(seconds, UTC).strftime("%Y-%m-%dT%H:%M:%S.%fZ")


def spawn(command, options="", **more):
    env = dict(os.environ, FABRICWISE_JAVA_OPTS=f"{options} -Djava.io.tmpdir={WORK}")
    child = subprocess.Popen(
        [str(word) for word in command], env=env, stdin=subprocess.PIPE, **more
    )
    child.stdin.close()
    child.stdin = None
    CHILDREN.append(child)
    return child


def output(*command):
    child = spawn(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
    out, err = child.communicate(timeout=240)
    if child.returncode:
        raise SetupFailed(f"{command[:2]}: {(out + err)[-500:]}")
    return out


def wait_for(test, limit, what):
    end = time.time() + limit
    while time.time() < end:
        if value := test():
            return value
        time.sleep(0.3)
    raise SetupFailed("timed out waiting for " + what)


def free_ports(count):
    found = []
    for port in range(20000 + os.getpid() * 37 % 10000, 32000):
        with socket.socket() as probe:
            try:
                probe.bind(("127.0.0.1", port))
            except OSError:
                continue
        found.append(port)
        if len(found) == count:
            return found


Fault = collections.namedtuple("Fault", "era src dst file line")


class Asked:
    """One question. `fault` is None for a pair that nothing breaks."""

    def __init__(self, kind, node, fault, query):
        self.kind, self.node, self.fault = kind, node, fault
        self.path = "/v1/why?" + urllib.parse.urlencode(query)
        self.due = self.sent = self.ended = self.status = self.answer = None
        self.cpu = self.reads = None
        self.rounds = []

    def is_right(self):
        """By its causes. Whether it may be incomplete is for each script to say."""
        if self.status != 200:
            return False
        causes = {(it.get("file"), it.get("line")) for it in self.answer["causes"]}
        return causes == ({(self.fault.file, self.fault.line)} if self.fault else set())


class Fabric:
    """Nodes, and the simulator that records into them."""

    def __init__(
        self, names="abc", settings="", heap="3g", edit=lambda text: text, roots=None, options=""
    ):
        self.folder, self.heap, self.options = WORK + "/cluster", heap, options
        self.ports, self.nodes = dict(zip(names, free_ports(len(names)))), {}
        for name, text in (("events.jfc", EVENTS), ("Events.java", READER)):
            with open(f"{WORK}/{name}", "w") as file:
                file.write(text)
        with open(HERE + "/cliff-fabric.yaml") as file:
            scenario = edit(file.read())
        with open(WORK + "/scenario.yaml", "w") as file:
            file.write(scenario)
        self.faults = [
            Fault(era, int(src), int(dst), file, int(line))
            for era, file, line, src, dst in re.findall(
                r"changes: \[\{id: (\w+)-.*file: (\S+), line: (\d+).*\n.*src: (\d+), dst: (\d+)",
                scenario,
            )
        ]
        self.healthy = sorted(set(range(RACKS)) - {it.dst for it in self.faults})
        addresses = [f"{name}=127.0.0.1:{port}" for name, port in self.ports.items()]
        output(ROOT + "/fabricwise", "init", "--cluster", self.folder, *addresses)
        self.tls = ssl.create_default_context(cafile=self.folder + "/ca.pem")
        self.tls.verify_flags &= ~ssl.VERIFY_X509_STRICT
        self.tls.load_cert_chain(self.folder + "/credential.pem")
        for name in names:
            shutil.copytree(f"{self.folder}/hosts/{name}", f"{WORK}/{name}")
            with open(f"{WORK}/{name}/fabricwise.conf", "a") as file:
                file.write(settings)
            self.start(name, (roots or {}).get(name, ROOT))
        for name in names:
            wait_for(lambda: self.get(name, "/serving")[0] == 200, 120, name)
        with open(WORK + "/sim.log", "w") as log:
            command = [
                ROOT + "/fabricwise",
                "sim",
                "run",
                WORK + "/scenario.yaml",
                "--cluster",
                self.folder,
            ]
            self.simulator = spawn(command, "-Xms3g -Xmx3g", stdout=log, stderr=log)
        self.zero = wait_for(self.find_zero, 240, "the simulator to begin")
        say("the scenario is at second %.0f" % (time.time() - self.zero))

    def find_zero(self):
        with open(WORK + "/sim.log") as log:
            text = log.read()
        if self.simulator.poll() is not None:
            raise SetupFailed("the simulator ended: " + text[-500:])
        seconds = re.findall(r"(?m)^\D*(\d+) s: ", text)
        return time.time() - int(seconds[-1]) if seconds else None

    def start(self, name, root):
        options = (
            f"-Xmx{self.heap} {self.options} -XX:StartFlightRecording:settings={WORK}/events.jfc"
        )
        with open(f"{WORK}/{name}.log", "a") as log:
            command = [root + "/fabricwise", "serve", "--cluster", f"{WORK}/{name}"]
            self.nodes[name] = spawn(command, options, stdout=log, stderr=log)

    def link(self, name):
        return http.client.HTTPSConnection(
            "127.0.0.1", self.ports[name], context=self.tls, timeout=70
        )

    def get(self, name, path, link=None):
        own = link or self.link(name)
        try:
            own.request("GET", path)
            reply = own.getresponse()
            data = reply.read()
            return reply.status, json.loads(data) if "json" in reply.getheader(
                "content-type", ""
            ) else data
        except (OSError, http.client.HTTPException) as failure:
            own.close()
            return 0, repr(failure)
        finally:
            if not link:
                own.close()

    def pair(self, era, chance):
        """Six in ten are broken, as in oncall, or with no era none."""
        if era and chance.random() < 0.6:
            fault = chance.choice([it for it in self.faults if it.era == era])
            return fault, {"src": fault.src, "dst": fault.dst}
        while True:
            src, dst = chance.sample(self.healthy, 2)
            if src // RACKS_IN_A_POD != dst // RACKS_IN_A_POD:
                return None, {"src": src, "dst": dst}

    def ask(self, seconds, kinds, nodes=None, seed=None):
        """Asks on a schedule, whatever the replies. `kinds` has a rate, an era and a window's maker for each name."""
        chance, nodes, plan = random.Random(seed), nodes or list(self.ports), []
        for kind, (rate, era, window) in kinds.items():
            plan += [
                ((i + chance.random()) / rate, kind, era, window)
                for i in range(int(rate * seconds))
            ]
        idle = {name: queue.LifoQueue() for name in nodes}
        asked, threads, began = [], [], time.time()

        def one(question):
            try:
                link = idle[question.node].get_nowait()
            except queue.Empty:
                link = self.link(question.node)
            question.sent = time.time()
            question.status, answer = self.get(question.node, question.path, link)
            question.ended = time.time()
            if question.status == 200:
                answer = {
                    key: answer.get(key)
                    for key in ("verdict", "complete", "missing", "causes", "window")
                }
            question.answer = answer
            idle[question.node].put(link)

        for i, (at, kind, era, window) in enumerate(sorted(plan, key=lambda it: it[0])):
            time.sleep(max(0, began + at - time.time()))
            fault, query = self.pair(era, chance)
            question = Asked(kind, chance.choice(nodes), fault, query | window(chance))
            question.due = began + at
            asked.append(question)
            threads.append(threading.Thread(target=one, args=(question,), daemon=True))
            threads[-1].start()
        for thread in threads:
            thread.join()
        for links in idle.values():
            while not links.empty():
                links.get().close()
        return asked

    def between(self, since, until):
        """A window in the scenario's seconds. People's windows differ, so each end moves by up to a minute."""
        return lambda chance: {
            "since": iso(self.zero + since + chance.uniform(0, 60)),
            "until": iso(self.zero + until - chance.uniform(0, 60)),
        }

    def after_the_gap(self):
        """Makes windows that begin after any gap and the five seconds that a trace looks back, and before the faults."""
        gaps = [
            gap
            for it in self.get("a", "/v1/status")[1]["devices"]
            for gap in it["gaps"]
            if gap["stream"] == "state"
        ]
        if not all(gap["to"] for gap in gaps):
            raise SetupFailed("a gap is still open")
        end = max(
            [datetime.fromisoformat(gap["to"]).timestamp() for gap in gaps] + [self.zero + 10]
        )
        say(f"{len(gaps)} gaps had ended by second {end - self.zero:.0f}")
        if end > self.zero + 24:
            raise SetupFailed("the simulator was too slow to end the gap")
        return lambda chance: {"since": iso(end + 6 + chance.random() / 2)}

    def wait_until(self, second):
        time.sleep(max(0, self.zero + second - time.time()))

    def give_each_node(self, count):
        """Cores of its own, as on separate machines. The simulator and this script get the rest."""
        cores = sorted(os.sched_getaffinity(0))
        if len(cores) <= count * len(self.nodes):
            raise SetupFailed(f"this needs {count * len(self.nodes) + 1} cores")
        for pid in [it.pid for it in self.nodes.values()] + [self.simulator.pid, os.getpid()]:
            own, cores = (
                (cores[:count], cores[count:])
                if pid in [it.pid for it in self.nodes.values()]
                else (cores, cores)
            )
            output("taskset", "-apc", ",".join(map(str, own)), pid)

    def events(self, name):
        path = f"{WORK}/{name}.jfr"
        output(JAVA + "jcmd", self.nodes[name].pid, "JFR.dump", "filename=" + path)
        text = output(JAVA + "java", "-XX:TieredStopAtLevel=1", WORK + "/Events.java", path)
        rows = (line.split("\t") for line in text.splitlines())
        return sorted(
            (float(at), int(took) / 1e9, thread, what, int(n), word)
            for thread, at, took, what, n, word in rows
        )

    def measure(self, asked):
        """Gives each question that began its CPU in ms, and its reads."""

        def of_node(name):
            works, rounds = collections.defaultdict(list), collections.defaultdict(list)
            for at, took, thread, what, number, word in self.events(name):
                if what == "W":
                    works[word].append((at, took, thread, number))
                elif what == "R":
                    rounds[thread].append((at, number, word))
            mine = sorted((it for it in asked if it.node == name), key=lambda it: it.sent)
            # A question may have several turns, and two may be alike. So each takes one, and then the next.
            for question in mine * 3:
                own = works[question.path]
                if turn := next(
                    (it for it in own if question.sent - 0.02 <= it[0] <= question.ended), None
                ):
                    own.remove(turn)
                    at, took, thread, cpu = turn
                    some = rounds[thread]
                    question.rounds += some[
                        bisect.bisect(some, (at,)) : bisect.bisect(some, (at + took,))
                    ]
                    question.cpu = (question.cpu or 0) + cpu / 1e6
                    question.reads = sum(it[1] for it in question.rounds)

        threads = [
            threading.Thread(target=of_node, args=(name,)) for name in {it.node for it in asked}
        ]
        [it.start() for it in threads]
        [it.join() for it in threads]
        if not any(it.cpu for it in asked):
            raise SetupFailed("the flight recorder has no fabricwise.Work event for any question")
        return asked


class Cost:
    """Of some questions. `cpu` and `reads` are means."""

    def __init__(self, asked, kind=None):
        self.asked = [it for it in asked if kind in (None, it.kind)]
        answered = [it for it in self.asked if it.status == 200]
        measured = [it for it in answered if it.cpu is not None]
        self.refused = len(self.asked) - len(answered)
        self.wrong = sum(not it.is_right() and it.answer["complete"] for it in answered)
        self.unblamed = sum(not it.is_right() for it in answered)
        self.incomplete = sum(not it.answer["complete"] for it in answered)
        self.cpu = statistics.fmean([it.cpu for it in measured] or [0])
        self.reads = statistics.fmean([it.reads for it in measured] or [0])
        waits = sorted(it.ended - it.sent for it in answered) or [0]
        self.p50, self.p99 = (1000 * waits[int(share * len(waits))] for share in (0.5, 0.99))

    def __str__(self):
        return (
            f"{len(self.asked)} asked, {self.refused} refused, {self.incomplete} incomplete, {self.unblamed} without"
            f" the right causes; {self.reads:.0f} reads and {self.cpu:.1f} ms of CPU each;"
            f" waits {self.p50:.0f} ms at p50, {self.p99:.0f} at p99"
        )


def require_held(cost, what):
    say(f"{what}: {cost}")
    if cost.refused or cost.unblamed:
        raise SetupFailed(f"{what}, the questions already fail: {cost}")
    return cost


def costs_more(cost, usual):
    """Three times the CPU, or three times the reads and a hundred more. A question meets about 190 switches."""
    return cost.cpu > 3 * usual.cpu or cost.reads > 3 * usual.reads + 100


def healthy(asked):
    return [it for it in asked if not it.fault]


def broken(asked):
    return [it for it in asked if it.fault]


def default_window(_):
    return {}


def without_history(scenario):
    scenario = re.sub(r"(?m)^(history_s| +history): .*\n|, history: \{[^}]*\}", "", scenario)
    return re.sub(r"- id: (old|recent|standing)-.*\n.*\n.*\n", "", scenario)


def with_a_gap(scenario):
    """The spines' agents crash from second 8 to 10, and the faults begin from second 38."""
    later = re.sub(
        r"(id: live-\d+, at: )([\d.]+)(, kind)",
        lambda it: f"{it[1]}{float(it[2]) + 36}{it[3]}",
        scenario,
    )
    return (
        without_history(later)
        + "recorder_faults:\n- {at: 8, until: 10, kind: agent_crash, target: 'spine-*'}\n"
    )


def beside_others(fabric, cheap, more):
    """Node a, on two cores, is asked 20 cheap questions a second and 22 more. Gives the verdict on the cheap ones."""
    fabric.ask(40, {"cheap": (25, *cheap), "more": (2, *more)}, nodes=["a"])
    fabric.give_each_node(2)
    before = fabric.ask(15, {"cheap": (42, *cheap)}, nodes=["a"])
    after = fabric.ask(40, {"cheap": (20, *cheap), "more": (22, *more)}, nodes=["a"])
    fabric.measure(before + after)
    usual, cost, others = (
        require_held(Cost(before), "42 cheap ones a second"),
        Cost(after, "cheap"),
        Cost(after, "more"),
    )
    say("20 cheap ones:", cost)
    say("22 others:", others)
    if others.refused > 0.9 * len(others.asked) or others.wrong:
        return True, f"the other questions: {others}"
    return bool(cost.refused or cost.unblamed) or cost.p50 > 10 * usual.p50 + 200, (
        f"{cost.refused} of {len(cost.asked)} cheap questions were refused, and the rest waited {cost.p50:.0f} ms at p50"
        f" ({usual.p50:.0f} before); they took {cost.cpu:.0f} ms of CPU, and the others {others.cpu:.0f}"
    )


def run(main):
    """`main` gives whether the bug showed, and a line that says what happened."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    status, line = 2, "set-up failed: interrupted"
    try:
        broken, line = main()
        status, line = (1, "BUG: " + line) if broken else (0, "OK: " + line)
    except SetupFailed as failure:
        line = "set-up failed: " + " ".join(str(failure).split())
    except Exception as failure:
        traceback.print_exc()
        line = f"set-up failed: {failure!r}"
    finally:
        for child in CHILDREN:
            if child.poll() is None:
                child.kill()
                child.wait()
        shutil.rmtree(WORK, ignore_errors=True)
        print(line, flush=True)
        os._exit(status)
