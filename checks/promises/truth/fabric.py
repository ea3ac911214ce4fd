"""A small fabric whose faults are known: a config, an app, two spines and eleven racks."""

from collections.abc import Iterator
from dataclasses import dataclass, field
from itertools import count
from random import Random
from typing import Any

from ..record import SECOND, Json
from .script import Entry, Script, Story, slot

REPO, APP, SPINES, RACKS = "k-repo", "k-app", ["k-spine-0", "k-spine-1"], range(1, 12)
PROMPT = [(1, 2), (2, 3), (3, 1)]  # switches follow the app within milliseconds
STANDING, HEALTHY = (1, 3), (2, 1)  # broken once and for good; never broken
SLOW = (4, 5)  # switches follow by seconds
RESTARTS = {(6, 7): True, (8, 9): False}  # their switches restart, with or without a `gap` line
HELD = (10, 11)  # the source's switch is cut off now and then
PAIRS = [*PROMPT, STANDING, HEALTHY, SLOW, *RESTARTS, HELD]
NEVER = 2**62
NOWHERE = "100.64.0.0/24"  # no rack's

FIELDS = "(role: text, src: prefix, dst: prefix, name: text)."
ROUTE_FIELDS = "(role: text, table: text, dst: prefix, name: text | action: text, via: text)."
DECLARATIONS = {
    "switch": "relation switch(name: text | role: text).",
    "block": "relation block" + FIELDS,
    "block_plan": "relation block_plan" + FIELDS,
    "path": "relation path" + ROUTE_FIELDS,
    "path_plan": "relation path_plan" + ROUTE_FIELDS,
    "acl": "output acl(name: text, priority: int, src: prefix, dst: prefix, port: int"
    " | action: text).",
    "route": "output route(table: text, dst: prefix, name: text | action: text, via: text).",
}
ON_SWITCH = 'switch(@"inventory", S, R).'
RULES = {
    "read_block": f'block_plan(@"{APP}", R, A, B, N) :- block(@"{REPO}", R, A, B, N).',
    "place_block": f'acl(@S, N, 500, A, B, 0, "deny") :- block_plan(@"{APP}", R, A, B, N), '
    + ON_SWITCH,
    "read_path": f'path_plan(@"{APP}", R, T, P, N, A, V) :- path(@"{REPO}", R, T, P, N, A, V).',
    "place_path": f'route(@S, T, P, N, A, V) :- path_plan(@"{APP}", R, T, P, N, A, V), {ON_SWITCH}',
}


def tor(rack: int) -> str:
    return f"k-tor-{rack}"


def prefix(rack: int) -> str:
    return f"10.200.{rack}.0/24"


def switches(role: str) -> list[str]:
    return SPINES if role == "spine" else [role]


@dataclass
class Line:
    relation: str
    key: Json
    value: Json
    number: int


@dataclass
class Episode:
    pairs: list[tuple[int, int]]
    symptom: str
    change: Entry | None = None
    broke: dict[str, int] = field(default_factory=dict)  # when each switch began to lose packets
    repair: int = NEVER  # when the line was taken back
    ended: int = NEVER
    share: float = 1  # of the pair's packets, unless it spreads over the spines
    repair_id: str | None = None  # if answers are held to it

    @property
    def cause(self) -> Entry:
        assert self.change
        return self.change

    @property
    def began(self) -> int:
        return min(self.broke.values(), default=NEVER)


class KnownFabric:
    """What the clients and the checkers know of a fabric."""

    pairs: list[tuple[int, int]]  # that are asked about
    slow: tuple[int, int]  # its switches follow by seconds
    nowhere: str  # a prefix that was no rack's when its entries went, so they may be forgotten
    settling: int  # the longest that a leak can take to settle
    looks_back: dict[tuple[int, int], int]  # how far before its window an answer needs changes
    steady: list[str]  # devices that never fall silent
    exported: list[str]  # during the faults
    writers: list[list[str]]  # the devices that are sent together

    def __init__(self, script: Script, first: int) -> None:
        self.script, self.first = script, first  # all is recorded from `first` on
        self.episodes: list[Episode] = []

    def needs(self, pair: tuple[int, int]) -> list[str]:
        """The devices without whose word a fault of the pair cannot be seen."""
        return [tor(pair[0]), REPO, APP]

    def spells(self, since: int, until: int) -> list[Episode]:
        return [e for e in self.episodes if since < e.ended and e.began <= until]


class Fabric(KnownFabric):
    pairs, slow, nowhere, settling = PAIRS, SLOW, NOWHERE, 2 * SECOND
    looks_back = {STANDING: 0, HEALTHY: 0}
    steady = ["inventory", REPO, APP, *SPINES, *map(tor, (1, 2, 3))]
    exported = [APP, tor(6)]

    def __init__(self, script: Script, rng: Random, start: int, end: int, declares: bool) -> None:
        super().__init__(script, first=start)
        self.rng, tors = rng, [tor(rack) for rack in RACKS]
        self.writers = [["inventory", *SPINES], [REPO], [APP], tors[::2], tors[1::2]]
        self.numbers, self.revisions = count(1), count(1)
        self.innocent: list[Entry] = []
        self.rules: dict[str, list[str]] = {}
        self.roles: dict[str, str] = {}
        self.paths: dict[tuple[str, int], Line] = {}
        script.t = start - 5 * SECOND
        self.describe()
        self.deploy("1.0", declares)
        self.install_routes()
        script.t = start
        holds = range(start + 10 * SECOND, end, 25 * SECOND)
        script.holds[tor(HELD[0])] = [(t, t + 7 * SECOND) for t in holds]
        stories = [self.story(pair) for pair in [*PROMPT, SLOW, *RESTARTS, HELD]]
        script.play([*stories, self.standing_fault(), self.harmless_changes()], end)

    def describe(self) -> None:
        def fact(device: str, relation: str, key: Any, value: Any = None) -> Entry:
            return self.script.add(device, "insert", relation, key, value or {}, source="inventory")

        fact("inventory", "controller", {"device": APP}, {"app": APP})
        fact("inventory", "repository", {"device": REPO})
        for name in SPINES + [tor(rack) for rack in RACKS]:
            role = "spine" if name in SPINES else name
            self.roles[name] = fact("inventory", "switch", {"name": name}, {"role": role}).id
        for rack in RACKS:
            fact("inventory", "rack", {"rack": rack, "prefix": prefix(rack)}, {"switch": tor(rack)})
            fact(tor(rack), "attached", {"prefix": prefix(rack)})
            for spine in SPINES:
                fact(tor(rack), "link", {"peer": spine})
                fact(tor(rack), "member", {"group": "up", "next": spine})
                fact(spine, "link", {"peer": tor(rack)})

    def deploy(self, version: str, declares: bool = False) -> None:
        source = {"app": APP, "version": version}
        deploy = self.script.add(
            APP, "insert", "deploy", {"app": APP}, {"version": version}, source=source
        )
        if declares:
            how = {"rule": "declare", "causes": [deploy.id]}
            for name, text in DECLARATIONS.items():
                self.script.add(
                    APP, "derive", "declaration", {"relation": name}, {"text": text}, **how
                )
            for name, text in RULES.items():
                value = {"text": f"{name}: {text}"}
                self.rules[name] = [
                    self.script.add(APP, "derive", "rule", {"name": name}, value, **how).id
                ]

    def install_routes(self) -> None:
        for rack in RACKS:
            ways = {tor(r): ("local", "") if r == rack else ("group", "up") for r in RACKS}
            for role, (action, via) in (ways | {"spine": ("next", tor(rack))}).items():
                self.paths[role, rack] = self.path(role, "main", rack, action, via)
                list(self.roll_out(self.paths[role, rack], True, Episode([], "")))

    def path(self, role: str, table: str, rack: int, action: str, via: str) -> Line:
        key = {"role": role, "table": table, "dst": prefix(rack), "name": "app"}
        return Line("path", key, {"action": action, "via": via}, next(self.numbers))

    def block(self, role: str, src: str, dst: str) -> Line:
        number = next(self.numbers)
        return Line(
            "block", {"role": role, "src": src, "dst": dst, "name": f"b{number}"}, {}, number
        )

    def roll_out(self, line: Line, present: object, episode: Episode, slow: bool = False) -> Story:
        """Adds or removes a line, and follows it to the switches. Notes the times in `episode`."""
        add, op, kind = self.script.add, "derive" if present else "underive", line.relation
        source = {"file": "net.conf", "line": line.number, "revision": f"r{next(self.revisions)}"}
        change = add(
            REPO, "insert" if present else "delete", kind, line.key, line.value, source=source
        )
        repairing = episode.change is not None
        if repairing:
            episode.repair = change.t
        else:
            episode.change = change
        yield self.rng.uniform(0.002, 0.3 if slow else 0.01)
        causes = [change.id, *self.rules.get(f"read_{kind}", [])]
        plan = add(
            APP, op, f"{kind}_plan", line.key, line.value, rule=f"read_{kind}", causes=causes
        )
        key = {name: value for name, value in line.key.items() if name != "role"}
        entry = ("route", key, line.value)
        if kind == "block":
            entry = ("acl", key | {"priority": 500, "port": 0}, {"action": "deny"})
        for switch in switches(line.key["role"]):
            yield self.rng.uniform(1, 3) if slow else self.rng.uniform(0.002, 0.02)
            causes = [plan.id, self.roles[switch], *self.rules.get(f"place_{kind}", [])]
            t = add(switch, op, *entry, rule=f"place_{kind}", causes=causes).t
            if not repairing:
                episode.broke[switch] = t
        if repairing:
            episode.ended = t

    def faults(
        self, pair: tuple[int, int]
    ) -> Iterator[tuple[Line, bool, str, list[tuple[int, int]]]]:
        """Each is a line, whether it is added or removed, the symptom and the pairs hit."""
        src, dst = pair
        yield self.block(tor(dst), prefix(src), prefix(dst)), True, "acl_deny", [pair]
        yield self.path(tor(src), "pinned", dst, "discard", ""), True, "discard", [pair]
        yield self.paths[tor(src), dst], False, "no_route", [pair]
        if pair == SLOW:
            yield self.block("spine", prefix(src), prefix(dst)), True, "acl_deny", [pair]
            yield self.paths["spine", dst], False, "no_route", [(r, dst) for r in RACKS if r != dst]

    def story(self, pair: tuple[int, int]) -> Story:
        rng, slow = self.rng, pair == SLOW
        while True:
            yield rng.uniform(1.5, 4)
            yield from self.maybe_restart(pair)
            line, added, symptom, pairs = rng.choice(list(self.faults(pair)))
            episode = Episode(pairs, symptom)
            self.episodes.append(episode)
            yield from self.roll_out(line, added, episode, slow)
            yield rng.uniform(1.2, 3)
            yield from self.maybe_restart(pair)
            yield from self.roll_out(line, not added, episode, slow)

    def maybe_restart(self, pair: tuple[int, int]) -> Story:
        if pair in RESTARTS and self.rng.random() < 0.25:
            device = tor(self.rng.choice(pair))
            yield from self.script.restart(device, self.rng.uniform(0.3, 1), RESTARTS[pair])
            yield self.rng.uniform(1.5, 3)

    def standing_fault(self) -> Story:
        yield 1
        line, added, symptom, pairs = next(self.faults(STANDING))
        self.episodes.append(Episode(pairs, symptom))
        yield from self.roll_out(line, added, self.episodes[-1])
        yield 10**6

    def harmless_changes(self) -> Story:
        for turn in count(1):
            line = self.block(self.rng.choice([tor(1), tor(2), "spine"]), prefix(1), NOWHERE)
            episode = Episode([], "")
            for present in (True, False):
                yield self.rng.uniform(0.2, 1)
                yield from self.roll_out(line, present, episode)
            self.innocent.append(episode.cause)
            if turn % 6 == 0:
                self.deploy(f"1.{turn // 6}")

    def changes(self, since: int, until: int) -> list[Entry]:
        deploys = self.script.versions[APP][slot("deploy", {"app": APP})]
        found = [e for e in self.script.streams[REPO] + deploys if since <= e.t <= until]
        return sorted(found, key=lambda entry: entry.t)
