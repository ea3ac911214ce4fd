"""Reads what `record` kept of one run: a folder, or a folder with one for each host."""

import collections
import gzip
import json
import re
from pathlib import Path

WARM_UP_SECONDS = 40
STORM_SECONDS = 5


def number(text):
    return float(text) if re.fullmatch(r"-?[\d.]+(E-?\d+)?", text) else text


class Recording:
    """Every `t` is in seconds of the timed run, so the first load is before 0."""

    def __init__(self, folder):
        self.folder = Path(folder)
        self.events = collections.defaultdict(list)
        for file in sorted(self.folder.rglob("*.events.gz")):
            process = self.process_of(file)
            for line in gzip.open(file, "rt"):
                event = {name: number(value) for name, _, value in (field.partition("=") for field in line[:-1].split("\t"))}
                event.update(process=process, t=event["t"] / 1e3, ms=event["ns"] / 1e6)
                self.events[event["type"]].append(event)
        self.start = min(second["t"] - second["at"] for second in self.events["Second"] if second["at"] > 0)
        for events in self.events.values():
            for event in events:
                event["t"] -= self.start
        self.hosts = {file.parent: self.samples(file) for file in sorted(self.folder.rglob("samples.jsonl"))}
        self.report = next((json.loads(file.read_text()) for file in self.folder.rglob("report.json")), {})
        scenario = next(self.folder.rglob("scenario.yaml")).read_text()
        self.storms = [(float(at), float(over)) for at, over in re.findall(r"at: ([\d.]+), questions: \d+, over_s: ([\d.]+)", scenario)]
        self.phases = self.find_phases(scenario)

    def named(self, host, name):
        return name if host == self.folder else f"{name}@{host.relative_to(self.folder).parts[0]}"

    def process_of(self, file):
        return self.named(file.parent, file.name.split(".")[0])

    def samples(self, file):
        samples = [json.loads(line) for line in file.read_text().splitlines()]
        for sample in samples:
            sample["t"] -= self.start
            sample["processes"] = {self.named(file.parent, name): each for name, each in sample["processes"].items()}
        return samples

    def find_phases(self, scenario):
        """Each phase's whole seconds. A fault's seconds count for it, even in a storm."""
        end = int(float(re.search(r"duration_s: ([\d.]+)", scenario)[1]))
        first = int(min(samples[0]["t"] for samples in self.hosts.values()))
        phase = dict.fromkeys(range(first, 0), "load") | dict.fromkeys(range(end), "steady")

        def mark(name, at, until):
            phase.update(dict.fromkeys(range(int(float(at)), min(end, int(float(until)))), name))

        mark("warm-up", 0, WARM_UP_SECONDS)
        for at, _ in self.storms:
            mark("storms", at, at + STORM_SECONDS)
        for at, until, kind in re.findall(r"at: ([\d.]+), until: ([\d.]+), kind: (kill|pause)", scenario):
            caught_up = self.report.get("catch_up_s")
            settling = STORM_SECONDS * 2 if kind == "pause" else caught_up if isinstance(caught_up, (int, float)) else end
            mark({"kill": "dead", "pause": "paused"}[kind], at, until)
            mark({"kill": "returning", "pause": "resumed"}[kind], until, float(until) + settling)
        phases = collections.defaultdict(set)
        for second, name in phase.items():
            phases[name].add(second)
        return phases

    def during(self, kind, seconds):
        return [event for event in self.events[kind] if event["t"] // 1 in seconds]

    def steps(self, seconds):
        """For each host, the samples before and after each of the seconds."""
        return {
            host: [(before, after) for before, after in zip(samples, samples[1:]) if (after["t"] - 0.5) // 1 in seconds]
            for host, samples in self.hosts.items()
        }
