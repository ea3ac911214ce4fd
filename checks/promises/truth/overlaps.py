"""A fabric whose faults overlap, take a part of a rack, and are edited before they are repaired.

Each pair of racks has two spines of its own. The truth comes from forwarding sample packets over
the config lines, with no code of the product.
"""

from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from functools import cache
from ipaddress import ip_network
from itertools import count, permutations, product
from random import Random
from typing import Any

from ..record import SECOND, Json
from .script import Entry, Script, slot

Flow = tuple[str, str, str]  # from, to, and its spine

REPO, APP, MONITOR = "repo", "app", "monitor"
ROUND = 40 * SECOND
ACL, ROUTE = "priority: int, src: prefix, dst: prefix", "table: text, dst: prefix"
WAY = "action: text, via: text"
DECLARATIONS = {
    "filter": f"relation filter(name: text | switch: text, {ACL}, action: text).",
    "filter_plan": f"relation filter_plan(name: text | switch: text, {ACL}, action: text).",
    "path": f"relation path(name: text | switch: text, {ROUTE}, {WAY}).",
    "path_plan": f"relation path_plan(name: text | switch: text, {ROUTE}, {WAY}).",
    "acl": f"output acl(name: text, {ACL}, port: int | action: text).",
    "route": f"output route({ROUTE}, name: text | {WAY}).",
}
FIELDS = "N, S, A, B, C, D"
RULES = {
    "read_filter": f'filter_plan(@"{APP}", {FIELDS}) :- filter(@"{REPO}", {FIELDS}).',
    "read_path": f'path_plan(@"{APP}", {FIELDS}) :- path(@"{REPO}", {FIELDS}).',
    "place_filter": f'acl(@S, N, A, B, C, 0, D) :- filter_plan(@"{APP}", {FIELDS}).',
    "place_path": f'route(@S, A, B, N, C, D) :- path_plan(@"{APP}", {FIELDS}).',
}
net = cache(ip_network)


@cache
def pieces(prefix: str, bits: int) -> list[str]:
    return [str(piece) for piece in net(prefix).subnets(bits)]


@cache
def holds(prefix: str, piece: str) -> bool:
    return all(end in net(prefix) for end in (net(piece)[0], net(piece)[-1]))


def kind_of(line: Json) -> str:
    return "filter" if "priority" in line else "path"


@dataclass
class Step:
    """The lines and dead links in force, once one more change has reached its switch."""

    commit: int
    began: int
    ended: int
    state: Json


class Pair:
    def __init__(self, number: int) -> None:
        self.src, self.dst = 2 * number + 1, 2 * number + 2
        self.tors = [f"tor-{self.src}", f"tor-{self.dst}"]
        self.spines = [f"spine-{number}-{n}" for n in (0, 1)]
        self.prefixes = {rack: [f"10.0.{rack}.0/24"] for rack in (self.src, self.dst)}
        if number % 4 == 1:
            self.prefixes[self.dst].append(f"10.1.{self.dst}.0/24")
        if number % 4 == 2:
            for rack, prefixes in self.prefixes.items():
                prefixes.append(f"2001:db8:0:{rack}::/64")
        self.state: Json = {}
        self.first: Json = {}
        self.past: dict[str, list[Json]] = {}
        self.steps: list[Step] = []
        self.flows = [
            (half, quarter, spine)
            for a, b in product(*self.prefixes.values())
            if net(a).version == net(b).version
            for half, quarter, spine in product(pieces(a, 1), pieces(b, 2), self.spines)
        ]

    def arrives(self, state: Json, src: str, dst: str, spine: str) -> bool:
        for switch in (self.tors[0], spine, self.tors[1]):
            lines = [
                v for v in state.values() if v.get("switch") == switch and holds(v["dst"], dst)
            ]
            filters = [
                (line["priority"], line["action"] == "deny")
                for line in lines
                if kind_of(line) == "filter" and holds(line["src"], src)
            ]
            tables = {line["table"] for line in lines if kind_of(line) == "path"}
            if max(filters, default=(0, False))[1] or tables != {"main"}:  # pinned ones discard
                return False
        return not any(line.get("a") == spine for line in state.values())

    def lost(self, state: Json) -> set[Flow]:
        return {flow for flow in self.flows if not self.arrives(state, *flow)}


class Overlaps:
    """Each pair takes one step a round. Devices restart between the steps of two rounds."""

    def __init__(
        self,
        rng: Random,
        starts: Sequence[int],
        pairs: int,
        declares: bool,
        by_key: bool,
        restarts: bool,
        began: int | None = None,
    ) -> None:
        self.rng, self.by_key, self.script = rng, by_key, Script()
        self.pairs: list[Pair] = []
        self.numbers: dict[str, int] = {}
        self.changes: dict[str, tuple[str, Json | None]] = {}
        self.serial = count(1)
        self.script.t = began or starts[0] - ROUND
        self.describe(declares)
        for _ in range(pairs):
            self.add_pair(closed=bool(starts))
        for start in starts:
            for number, pair in enumerate(self.pairs):
                self.script.t = start + number * SECOND // 4
                self.commit(pair, self.next_change(pair))
            self.script.t = start + ROUND * 3 // 4
            if restarts and rng.random() < 0.4:
                pair = rng.choice(self.pairs)
                device = rng.choice([REPO, APP, *pair.tors, pair.spines[0]])
                list(self.script.restart(device, 0, gap_line=False))

    def fact(self, device: str, relation: str, key: Any, value: Any = None) -> None:
        self.script.add(device, "insert", relation, key, value or {}, source="inventory")

    def describe(self, declares: bool) -> None:
        add, fact = self.script.add, self.fact
        fact("inventory", "controller", {"device": APP}, {"app": APP})
        fact("inventory", "repository", {"device": REPO})
        fact("inventory", "monitor", {"device": MONITOR})
        fact(MONITOR, "watching", {})
        source = {"app": APP, "version": "1.0"}
        deploy = add(APP, "insert", "deploy", {"app": APP}, {"version": "1.0"}, source=source)
        how = {"rule": "declare", "causes": [deploy.id]}
        for name, text in DECLARATIONS.items() if declares else ():
            add(APP, "derive", "declaration", {"relation": name}, {"text": text}, **how)
        for name, text in RULES.items() if declares else ():
            add(APP, "derive", "rule", {"name": name}, {"text": f"{name}: {text}"}, **how)

    def add_pair(self, closed: bool = False, **lines: Json | None) -> None:
        """Its racks, cables and routes, and any further lines of its first state.

        The switches of a `closed` pair deny by default, and permit the two racks to each other.
        """
        self.pairs.append(pair := Pair(len(self.pairs)))
        fact, routes = self.fact, {}
        for (rack, prefixes), tor in zip(pair.prefixes.items(), pair.tors, strict=True):
            for spine in pair.spines:
                fact(tor, "link", {"peer": spine})
                fact(tor, "member", {"group": "up", "next": spine})
                fact(spine, "link", {"peer": tor})
            ways = dict.fromkeys(pair.tors, ("group", "up")) | {tor: ("local", "")}
            ways |= dict.fromkeys(pair.spines, ("next", tor))
            for prefix in prefixes:
                fact("inventory", "rack", {"rack": rack, "prefix": prefix}, {"switch": tor})
                fact(tor, "attached", {"prefix": prefix})
                for switch, (action, via) in ways.items():
                    line = {"switch": switch, "table": "main", "dst": prefix}
                    routes[self.new_name()] = line | {"action": action, "via": via}
        ends = zip(pair.tors, permutations(pair.prefixes.values()), strict=True)
        for tor, (own, other) in ends if closed else ():
            denied = [(1, prefix, "10.0.0.0/8", "deny") for prefix in own if "." in prefix]
            allowed = [
                (2, a, b, "permit") for a, b in product(own, other) if ("." in a) == ("." in b)
            ]
            for values in denied + allowed:
                fields = zip(("priority", "src", "dst", "action"), values, strict=True)
                lines[self.new_name()] = {"switch": tor, **dict(fields)}
        self.commit(pair, routes | lines, delay=0)
        pair.first = dict(pair.state)
        pair.steps = [Step(0, 0, 0, pair.first)]

    def new_name(self) -> str:
        return f"line-{next(self.serial)}"

    def some(self, prefix: str) -> str:
        return self.rng.choice(pieces(prefix, self.rng.choice([0, 0, 1, 2])))

    def next_change(self, pair: Pair) -> Json:
        """Lines by name, with None for one that goes."""
        rng, first = self.rng, pair.first
        faults = [n for n in pair.past if pair.state.get(n) != first.get(n)]
        added = [n for n in faults if "switch" in pair.state.get(n, {})]
        if faults and rng.random() < 0.22 * len(faults):
            lines = [name for name in faults if "switch" in pair.past[name][0]]
            return {name: first.get(name) for name in rng.choice([lines, [rng.choice(faults)]])}
        if added and rng.random() < 0.35:
            name = rng.choice(added)
            line = pair.state[name]
            prefix = next(p for p in pair.prefixes[pair.dst] if holds(p, line["dst"]))
            edit = rng.choice([line | {"dst": self.some(prefix)}, rng.choice(pair.past[name])])
            return {name: edit} if edit != line else {}
        dst = rng.choice(pair.prefixes[pair.dst])
        src = next(p for p in pair.prefixes[pair.src] if net(p).version == net(dst).version)
        places = rng.choice([pair.tors[:1], pair.tors[1:], pair.spines[:1], pair.spines])
        kind = rng.choice(["deny", "deny", "permit", "discard", "withdraw", "link", "again"])
        if kind == "link":
            ends = {"a": rng.choice(pair.spines), "b": rng.choice(pair.tors)}
            return {} if ends in pair.state.values() else {"{a} {b}".format(**ends): ends}
        if kind == "again":
            gone = [name for name in pair.past if name not in pair.state]
            return {name: pair.past[name][-1] for name in rng.sample(gone, min(1, len(gone)))}
        if kind == "withdraw":
            which = rng.choice(["path", "path", "filter"])
            return {
                name: None
                for name, line in first.items()
                if line["switch"] in places and name in pair.state
                if (line["dst"], kind_of(line)) == (dst, which)
            }
        line = {"table": "pinned", "dst": self.some(dst), "action": "discard", "via": ""}
        if kind != "discard":
            line = {"priority": 200 if kind == "permit" else rng.choice([100, 100, 300])}
            line |= {"src": rng.choice([src, src, pieces(src, 1)[0]])}
            line |= {"dst": self.some(dst), "action": kind}
        return {self.new_name(): {"switch": switch} | line for switch in places}

    def cite(self, entry: Entry) -> str | Json:
        fields = {name: entry.line[name] for name in ("device", "relation", "key")}
        return fields if self.by_key and entry.line["op"] in ("insert", "derive") else entry.id

    def commit(self, pair: Pair, lines: Json, delay: int = 15_000) -> None:
        script, began, saved = self.script, self.script.t, []
        state = dict(pair.state)
        for name, new in lines.items():
            old = pair.state.pop(name, None)
            op, line = "insert" if new else "delete", new or old
            if "switch" in line:
                number = self.numbers.setdefault(name, len(self.numbers) + 1)
                source = {"file": f"pods/{pair.src}.conf", "line": number, "revision": f"r{began}"}
                source["author"] = ["Ada", "Grace", "Radia"][began // ROUND % 3]
                entry = script.add(REPO, op, kind_of(line), {"name": name}, line, source=source)
            else:
                source = {"event": "link_down" if new else "link_up", "devices": [*line.values()]}
                entry = script.add(MONITOR, op, "link_down", line, {}, source=source)
            self.changes[entry.id] = name, old
            saved.append((entry, name, old, new))
            if new:
                pair.state[name] = new
                pair.past.setdefault(name, []).append(new)
        for entry, name, old, new in saved:
            script.t += delay
            arriving, state = script.t, {n: v for n, v in (state | {name: new}).items() if v}
            if entry.line["device"] == REPO:
                self.roll_out(entry, name, old, new)
            else:
                op, ends = "derive" if new else "underive", [*(new or old).values()]
                how = {"rule": "carrier", "causes": [self.cite(entry)]}
                for here, there in (ends, ends[::-1]):
                    script.add(here, op, "port_down", {"peer": there}, {}, **how)
            if old and new:  # for a moment the switch has both entries
                pair.steps.append(Step(began, arriving, script.t, state | {f"old {name}": old}))
            pair.steps.append(Step(began, arriving, script.t, state))

    def roll_out(self, change: Entry, name: str, old: Any, new: Any) -> None:
        kind = kind_of(new or old)

        def derive(
            device: str,
            present: object,
            relation: str,
            key: Any,
            value: Any,
            rule: str,
            cause: Entry,
        ) -> Entry:
            text = self.script.live[APP].get(slot("rule", {"name": rule}))
            causes = [self.cite(cause), *([text.id] if text else [])]
            op = "derive" if present else "underive"
            return self.script.add(device, op, relation, key, value, rule=rule, causes=causes)

        plan = derive(APP, new, f"{kind}_plan", {"name": name}, new or old, f"read_{kind}", change)
        for present, line in ((True, new), (False, old)):
            if line:
                value = {field: line[field] for field in ("action", "via") if field in line}
                key = {f: v for f, v in line.items() if f not in (*value, "switch")}
                key |= {"name": name} | ({"port": 0} if kind == "filter" else {})
                table = "acl" if kind == "filter" else "route"
                derive(line["switch"], present, table, key, value, f"place_{kind}", plan)

    def undone(self, state: Json, ids: Iterable[str]) -> Json:
        """The state with each line as it was before the earliest of these changes to it."""
        for change in sorted(ids, key=lambda id: -self.script.entries[id].t):
            name, before = self.changes[change]
            state = state | {name: before, f"old {name}": None}
        return {name: line for name, line in state.items() if line}
