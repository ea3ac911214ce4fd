"""The askers, who move on to another node, and the probes, which each stay with one."""

import json
import random
import time
from urllib.parse import urlencode

import fabric
import ledgers
from record import SECOND, iso, now

SIMULATED_PAIR = {"src": 1, "dst": 30}


def ago(low, high):
    return int(random.uniform(low, high) * SECOND) & ~1


class Askers:
    def __init__(self, run):
        self.run, self.client, self.script = run, run.cluster.client, run.script
        self.behind = self.script.behind[fabric.REPO]
        self.reach = 2 * run.settings["age"] if run.settings["age"] else 600
        self.repeats = []  # questions whose answers were complete, with their stated windows
        self.simulated, self.evidence = [], []

    def moment(self, behind=0):
        """Mostly a recent time. With retention, often one near the oldest that is kept."""
        age, start = self.run.settings["age"], self.run.settings["start"]
        spans = [(0, 1), (0, 8), (0, self.reach), (age, 2 * age) if age else (0, 30)]
        t = now() - ago(*random.choice(spans))
        return ((t if t > start else random.randrange(start, now())) - behind) | 1

    def window(self, until):
        first = (self.run.settings["start"] - self.behind - 4 * SECOND) | 1
        return {
            "since": iso(max(first, until - ago(0.2, random.choice([3, 15])))),
            "until": iso(until),
        }

    def on_call(self):
        """Asks about acknowledged time, on pairs whose devices are all well, and times the wait."""
        while not self.run.stop.is_set():
            src, dst = random.choice([*fabric.PROMPT, fabric.STANDING, fabric.HEALTHY])
            query = {"src": src, "dst": dst} | self.window(self.run.acknowledged() - ago(1.2, 5))
            began = now()
            call = self.client.any_node("why", query)
            failure = f"status {call['status']}: {call['text'][:200]}"
            if call["status"] == 200:
                answer = json.loads(call["text"])
                failure = None if answer["complete"] else f"incomplete: {answer['missing']}"
                self.remember("why", query, answer)
            self.client.record.add(
                "wait", what="question", began=began, ended=now(), failure=failure
            )
            time.sleep(random.uniform(0.1, 0.3))

    def remember(self, route, query, answer):
        if route in ("why", "packets", "traffic") and answer["complete"]:
            self.repeats.append((route, query | answer["window"]))

    def probe(self, node):
        kinds = [self.why] * 4 + [self.repeat, self.tuples, self.by_id, self.by_key] * 2
        kinds += [self.export, self.status, self.changes, self.traffic, self.traffic]
        while not self.run.stop.is_set():
            question = node in self.client.members and random.choice(kinds)()
            if question:
                answer = self.client.get(node, *question)
                if answer and (random.random() < 0.2 or question in self.simulated):
                    self.remember(*question, answer)
            time.sleep(random.uniform(0.5, 1.5) * len(self.client.members) / 80)

    def lists(self):
        """Each of these diagnoses every pair, so only one is asked at a time."""
        while not self.run.stop.is_set():
            if question := random.choice([self.losses, self.impact])():
                self.client.get(random.choice(self.client.members), *question)
            time.sleep(0.5)

    def save_evidence(self):
        while not self.run.stop.wait(1):
            query = random.choice([self.why, self.why, self.traffic])()
            if query and query[0] == "why":
                status, text, _ = self.client.send(
                    random.choice(self.client.members), f"/v1/evidence?{urlencode(query[1])}"
                )
                if status == 200:
                    self.evidence.append(self.run.folder / f"evidence-{len(self.evidence)}.json")
                    self.evidence[-1].write_text(text)

    def why(self):
        pair = random.choice(fabric.PAIRS)
        query, until = {"src": pair[0], "dst": pair[1]}, self.moment(self.behind)
        if random.random() < 0.2 and not self.behind:
            return "why", query | {"since": f"{random.randint(6, 15)}s"}
        repairs = [
            e.repair for e in self.run.fabric.episodes if pair in e.pairs and e.repair < until
        ]
        if repairs and random.random() < 0.1:
            until = repairs[-1] + 1  # just as the line is taken back
        return "why", query | self.window(until)

    def repeat(self):
        recent = self.repeats[-random.choice([20, 10**6]) :]
        return recent and random.choice(recent)

    def tuples(self):
        device, until = random.choice(list(ledgers.RATES)), self.moment()
        query = {"device": device, "relation": "entry", "limit": random.choice([20, 1000, 1000])}
        if random.random() < 0.4:
            query["key"] = json.dumps(ledgers.skewed_key(random))
        if random.random() < 0.8:
            query["until"] = iso(until)
            if random.random() < 0.3:
                query["since"] = iso(until - ago(0, 2))
        return "tuples", query

    def entry_near(self):
        device = random.choice(list(ledgers.RATES))
        return self.script.streams[device][
            max(0, self.script.count_through(device, self.moment()) - 1)
        ]

    def by_id(self):
        return "explain", {"id": self.entry_near().id}

    def by_key(self):
        query = {"device": random.choice(list(ledgers.RATES)), "relation": "entry"}
        query["key"] = json.dumps(ledgers.skewed_key(random))
        return "explain", query | ({"at": iso(self.moment())} if random.random() < 0.8 else {})

    def export(self):
        device = random.choice([*ledgers.RATES, fabric.APP, fabric.tor(6), "rival"])
        if device == "rival":
            return "export", {"device": device}
        saved = self.script.count_through(device, now() - self.script.behind[device])
        first = self.script.streams[device][max(0, saved - random.randint(1, 300))]
        return "export", {"device": device, "from": first.id}

    def status(self):
        return "status", {}

    def changes(self):
        return "changes", self.window(self.moment(self.behind)) | {
            "limit": random.choice([5, 1000])
        }

    def losses(self):
        return "losses", self.window(self.moment(self.behind) - 3 * SECOND) | {
            "limit": random.choice([2, 100, 100])
        }

    def impact(self):
        until = self.moment(self.behind) - 3 * SECOND
        changes = [
            e.change for e in self.run.fabric.episodes if e.change
        ] + self.run.fabric.innocent
        near = [change for change in changes if until - 10 * SECOND < change.t < until - SECOND]
        return near and ("impact", self.window(until) | {"change": random.choice(near).id})

    def traffic(self):
        """Questions about the simulator's packets. Their truth is that they never change."""
        began = self.run.simulator and self.run.simulator.began
        if not began or now() < began + 8 * SECOND:
            return None
        if len(self.simulated) < 12 or random.random() < 0.15:
            until = now() - ago(0, 4)
            window = {"since": iso(until - ago(1, 4)), "until": iso(until)}
            self.simulated.append(
                (random.choice(["why", "packets", "traffic"]), SIMULATED_PAIR | window)
            )
        return random.choice(self.simulated[-random.choice([3, 10**6]) :])
