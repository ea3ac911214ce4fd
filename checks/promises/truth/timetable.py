"""Two fabrics that are small enough for any machine, and whose faults keep to a timetable.

    rack 9001 - agg-0, agg-1 - racks 9002 (with 9004) and 9003
    rack 9011 - spine-0, spine-1 - rack 9012

In the first, a line breaks 9001 -> 9002 for a second in two rounds of three, just before an
innocent line. The switch of 9003 never writes again after its first tables. Rack 9004 joins late,
long after the line that gave it a route was removed, which a sweep may by then have forgotten.

In the second, the line that announces 9012 is deleted and put back, often after a harmless deploy.
The controller and then each switch follow, seconds late and in any order.
"""

import random

from ..record import SECOND, Json
from .fabric import APP, REPO, SPINES, Episode, KnownFabric, tor
from .script import Entry, Script

QUICK, MUTE, LATE, SLOW = (9001, 9002), (9001, 9003), (9001, 9004), (9011, 9012)
AGGS, SLOW_REPO, CONTROLLER = ["k-agg-0", "k-agg-1"], "k-slow-repo", "k-controller"
ROLES = dict.fromkeys(map(tor, SLOW), "leaf") | dict.fromkeys(SPINES, "spine")
ROUND, SLOW_ROUND = 2 * SECOND, 30 * SECOND
HISTORY = 4 * SLOW_ROUND  # so that even a short run has several slow repairs to ask about
LATE_PREFIX = "192.168.4.0/24"  # outside the other racks' /8
LATE_AFTER = 145 * SECOND

DECLARATIONS = {
    "announce": "relation announce(prefix: prefix | leaf: text).",
    "site": "relation site(prefix: prefix | leaf: text).",
    "switch": "relation switch(name: text | role: text).",
    "route": "output route(table: text, dst: prefix, name: text | action: text, via: text).",
}
SITE = f'site(@"{CONTROLLER}", P, L)'
RULES = {
    "locate": f'{SITE} :- announce(@"{SLOW_REPO}", P, L).',
    "spine_route": f'route(@S, "main", P, "ctl", "next", L) :- {SITE},'
    ' switch(@"inventory", S, "spine").',
    "leaf_route": f'route(@S, "main", P, "ctl", A, V) :- {SITE}, switch(@"inventory", S, "leaf"),'
    ' A = if(S == L, "local", "group"), V = if(S == L, "", "up").',
}


def prefix(rack: int) -> str:
    return f"172.16.{rack - 9000}.0/24"


def static(dst: str) -> Json:
    return {"table": "main", "dst": dst, "name": "static"}


def way(switch: str, home: str) -> Json:
    if switch in AGGS + SPINES:
        return {"action": "next", "via": home}
    return {"action": "local", "via": ""} if switch == home else {"action": "group", "via": "up"}


class Timetable(KnownFabric):
    pairs = [QUICK, MUTE, LATE, SLOW]
    slow, nowhere, settling = SLOW, LATE_PREFIX, 5 * SECOND
    looks_back = {QUICK: ROUND}
    steady = ["inventory", REPO, APP, SLOW_REPO, CONTROLLER, *AGGS, *map(tor, QUICK), *ROLES]
    exported = [APP]

    def __init__(self, script: Script, start: int, end: int) -> None:
        self.start = start = (start - HISTORY) & ~1
        super().__init__(script, first=start + SECOND)
        self.outages: list[Episode] = []
        self.steps: list[int] = []  # when each device took its step of a slow rollout
        self.describe_the_quick()
        self.describe_the_slow()
        self.add_the_late_rack()
        for number in range((end - start) // ROUND):
            self.quick_round(number)
        for number in range((end - start) // SLOW_ROUND):
            self.slow_round(number)
        script.last_marks[tor(MUTE[1])] = start + 1
        self.writers = [[device] for device in script.streams]

    def needs(self, pair: tuple[int, int]) -> list[str]:
        return self.steady

    def add(
        self, at: int, device: str, op: str, relation: str, key: Json, value: Json, **how: object
    ) -> Entry:
        self.script.t = (at & ~1) - 1
        return self.script.add(device, op, relation, key, value, **how)

    def fact(self, device: str, relation: str, key: Json, **value: str) -> str:
        return self.add(self.start, device, "insert", relation, key, value, source="inventory").id

    def rack(self, rack: int, uplinks: list[str]) -> None:
        self.fact("inventory", "rack", {"rack": rack, "prefix": prefix(rack)}, switch=tor(rack))
        self.fact(tor(rack), "attached", {"prefix": prefix(rack)})
        for peer in uplinks:
            self.fact(tor(rack), "link", {"peer": peer})
            self.fact(tor(rack), "member", {"group": "up", "next": peer})
            self.fact(peer, "link", {"peer": tor(rack)})

    def describe_the_quick(self) -> None:
        racks = [*QUICK, MUTE[1]]
        for rack in racks:
            self.rack(rack, AGGS)
            for switch in [*map(tor, racks), *AGGS]:
                self.fact(switch, "route", static(prefix(rack)), **way(switch, tor(rack)))

    def add_the_late_rack(self) -> None:
        (source, home), key = map(tor, QUICK), static(LATE_PREFIX)
        self.fact(home, "attached", {"prefix": LATE_PREFIX})
        for switch in [home, *AGGS]:
            self.fact(switch, "route", key, **way(switch, home))
        for after, base, op in ((0, "insert", "derive"), (SECOND // 2, "delete", "underive")):
            at = self.start + after
            line = self.add(at, REPO, base, "late", {}, {}, source={"file": "late.conf", "line": 1})
            self.add(at, source, op, "route", key, way(source, home), rule="put", causes=[line.id])
        joins, rack = self.start + LATE_AFTER, {"rack": LATE[1], "prefix": LATE_PREFIX}
        self.add(joins, "inventory", "insert", "rack", rack, {"switch": home}, source="inventory")
        self.episodes.append(Episode([LATE], "", line, {source: joins}))

    def quick_round(self, number: int) -> None:
        began, dst = self.start + number * ROUND + SECOND // 2, prefix(QUICK[1])
        name, anywhere = {"name": f"line-{number}"}, {"src": "0.0.0.0/0", "dst": dst, "port": 0}
        entry: tuple[str, Json, Json]
        if number % 3 == 1:
            episode, switch = Episode([QUICK], "acl_deny"), tor(QUICK[1])
            entry = "acl", {**name, **anywhere, "priority": 500}, {"action": "deny"}
        else:
            episode, switch = Episode([QUICK], "discard", share=0.5), AGGS[number % 2]
            discard = {"action": "discard", "via": ""}
            entry = "route", name | {"dst": dst, "table": "pinned"}, discard

        def roll_out(at: int, base: str, op: str) -> Entry:
            source = {"file": "faults.conf", "line": number}
            line = self.add(at - 2000, REPO, base, "line", name, {}, source=source)
            wish = self.add(at - 1000, APP, op, "wish", name, {}, rule="read", causes=[line.id])
            self.add(at, switch, op, *entry, rule="put", causes=[wish.id])
            return line

        if number % 3:
            episode.change, episode.broke = roll_out(began, "insert", "derive"), {switch: began}
        at, source = began + 100_000, {"file": "decoys.conf", "line": number + 1}
        line = self.add(at, REPO, "insert", "decoy", {}, {}, source=source)
        decoy = "acl", {**anywhere, "name": "decoy", "priority": 1}, {"action": "permit"}
        self.add(at + 1000, tor(QUICK[1]), "derive", *decoy, rule="put", causes=[line.id])
        if number % 3:
            episode.ended = began + SECOND
            episode.repair = roll_out(episode.ended, "delete", "underive").t
            self.episodes.append(episode)

    def describe_the_slow(self) -> None:
        at = self.start
        self.fact("inventory", "controller", {"device": CONTROLLER}, app="ctl")
        self.fact("inventory", "repository", {"device": SLOW_REPO})
        self.roles = {
            name: self.fact("inventory", "switch", {"name": name}, role=role)
            for name, role in ROLES.items()
        }
        how = {"rule": "declare", "causes": [self.deploy(at, "1.0").id]}

        def declare(relation: str, key: Json, text: str) -> str:
            return self.add(at, CONTROLLER, "derive", relation, key, {"text": text}, **how).id

        for relation, text in DECLARATIONS.items():
            declare("declaration", {"relation": relation}, text)
        self.rules = {n: declare("rule", {"name": n}, f"{n}: {text}") for n, text in RULES.items()}
        for rack in SLOW:
            self.rack(rack, SPINES)
        for rack in SLOW:
            self.announce(rack, True, at, at, dict.fromkeys(ROLES, at))

    def deploy(self, at: int, version: str) -> Entry:
        app, value = {"app": "ctl"}, {"version": version}
        return self.add(at, CONTROLLER, "insert", "deploy", app, value, source=app | value)

    def announce(
        self, rack: int, present: bool, at: int, read: int, follow: dict[str, int]
    ) -> Entry:
        base, op = ("insert", "derive") if present else ("delete", "underive")
        site = {"prefix": prefix(rack)}, {"leaf": tor(rack)}
        source = {"file": "slow.conf", "line": 1 + SLOW.index(rack), "revision": f"r{at}"}
        line = self.add(at, SLOW_REPO, base, "announce", *site, source=source)
        causes = [line.id, self.rules["locate"]]
        plan = self.add(read, CONTROLLER, op, "site", *site, rule="locate", causes=causes)
        key = {"table": "main", "dst": prefix(rack), "name": "ctl"}
        for switch, t in follow.items():
            rule = f"{ROLES[switch]}_route"
            causes = [plan.id, self.roles[switch], self.rules[rule]]
            self.add(t, switch, op, "route", key, way(switch, tor(rack)), rule=rule, causes=causes)
        return line

    def slow_round(self, number: int) -> None:
        start, rng = self.start + number * SLOW_ROUND, random.Random(number)

        def roll_out(present: bool, second: int, slowest: int) -> tuple[Entry, dict[str, int]]:
            at = start + second * SECOND
            read = (at + rng.randint(1000, 2 * SECOND)) & ~1
            follow = {s: (read + rng.randint(1000, slowest * SECOND)) & ~1 for s in ROLES}
            self.steps += sorted([at, read, *follow.values()])
            return self.announce(SLOW[1], present, at, read, follow), follow

        if number % 3:
            self.deploy(start + SECOND, f"1.{number}")
        outage = Episode([SLOW], "no_route", *roll_out(False, second=3, slowest=5))
        repair, follow = roll_out(True, second=12, slowest=14)
        outage.repair, outage.repair_id, outage.ended = repair.t, repair.id, max(follow.values())
        self.episodes.append(outage)
        self.outages.append(outage)
