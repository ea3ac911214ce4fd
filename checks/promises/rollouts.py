"""A second known fabric, whose switches take seconds to follow their controller.

    rack 9011 - leaf-1 - spine-0, spine-1 - leaf-2 - rack 9012

In each round the line that announces rack 9012 is deleted and later put back. The controller and
then each switch follow, late and in any order. In two rounds of three a harmless version is
deployed first. The controller declares its rules and keeps to them, so only the line is to blame.
"""

import dataclasses
import random

from .record import SECOND
from .script import INVENTORY, Script

SOURCE, DESTINATION = "9011", "9012"
REPO, CONTROLLER = "check-repo", "check-ctl"
PREFIXES = {"check-leaf-1": "172.16.11.0/24", "check-leaf-2": "172.16.12.0/24"}
SPINES = ["check-spine-0", "check-spine-1"]
ROLES = dict.fromkeys(PREFIXES, "leaf") | dict.fromkeys(SPINES, "spine")
FILE, LINE = "slow.conf", 2
ROUND = 30 * SECOND

_DECLARATIONS = {
    "announce": "relation announce(prefix: prefix | leaf: text).",
    "site": "relation site(prefix: prefix | leaf: text).",
    "switch": "relation switch(name: text | role: text).",
    "route": "output route(table: text, dst: prefix, name: text | action: text, via: text).",
}
_SITE = f'site(@"{CONTROLLER}", P, L)'
_RULES = {
    "locate": f'{_SITE} :- announce(@"{REPO}", P, L).',
    "spine_route": f'route(@S, "main", P, "ctl", "next", L) :- {_SITE},'
    ' switch(@"inventory", S, "spine").',
    "leaf_route": f'route(@S, "main", P, "ctl", A, V) :- {_SITE}, switch(@"inventory", S, "leaf"),'
    ' A = if(S == L, "local", "group"), V = if(S == L, "", "up").',
}


@dataclasses.dataclass(frozen=True)
class Rollout:
    """When a line changed, and when the controller and each switch followed."""

    line: int
    controller: int
    switches: dict[str, int]


@dataclasses.dataclass(frozen=True)
class Outage:
    number: int
    removal: Rollout
    repair: Rollout

    @property
    def began(self) -> int:
        return min(self.removal.switches.values())

    @property
    def ended(self) -> int:
        return max(self.repair.switches.values())

    @property
    def removal_id(self) -> str:
        """The repository begins with two lines, and then has two records a round."""
        return f"{REPO}/1/{3 + 2 * self.number}"

    @property
    def repair_id(self) -> str:
        return f"{REPO}/1/{4 + 2 * self.number}"


def outage_of(start: int, number: int) -> Outage:
    lateness = random.Random(number)

    def rollout(second: int, slowest_s: int) -> Rollout:
        line = start + number * ROUND + second * SECOND
        controller = line + lateness.randint(1000, 2 * SECOND)
        lags = {switch: lateness.randint(1000, slowest_s * SECOND) for switch in ROLES}
        return Rollout(line, controller, {s: controller + lag for s, lag in lags.items()})

    return Outage(number, rollout(3, slowest_s=5), rollout(12, slowest_s=14))


def latest_outage(start: int, since: int, until: int) -> Outage | None:
    for number in range((until - start) // ROUND, max(0, (since - start) // ROUND) - 1, -1):
        outage = outage_of(start, number)
        if outage.began <= until and outage.ended > since:
            return outage
    return None


def write(script: Script, start: int, end: int) -> None:
    controller = _Controller(script, start)
    for rack, (leaf, prefix) in enumerate(PREFIXES.items(), int(SOURCE)):
        script.rack(start, rack, prefix, leaf)
        script.leaf(start, leaf, prefix, SPINES)
    for line in 1, LINE:
        controller.roll_out(line, Rollout(start, start, dict.fromkeys(ROLES, start)), present=True)
    for number in range((end - start) // ROUND + 1):
        if number % 3:
            controller.deploy(start + number * ROUND + SECOND, f"1.{number}")
        outage = outage_of(start, number)
        controller.roll_out(LINE, outage.removal, present=False)
        controller.roll_out(LINE, outage.repair, present=True)


class _Controller:
    def __init__(self, script: Script, at: int) -> None:
        self._script = script
        script.fact(INVENTORY, at, "controller", {"device": CONTROLLER}, app="ctl")
        script.fact(INVENTORY, at, "repository", {"device": REPO})
        self._switches = {
            name: script.fact(INVENTORY, at, "switch", {"name": name}, role=role)
            for name, role in ROLES.items()
        }
        origin = {"rule": "declare", "causes": [self.deploy(at, "1.0")]}

        def declare(relation: str, key: dict[str, str], text: str) -> str:
            return script.add(
                CONTROLLER, at, "derive", relation, key, value={"text": text}, **origin
            )

        for relation, text in _DECLARATIONS.items():
            declare("declaration", {"relation": relation}, text)
        self._rules = {
            n: declare("rule", {"name": n}, f"{n}: {text}") for n, text in _RULES.items()
        }

    def deploy(self, at: int, version: str) -> str:
        app, value = {"app": "ctl"}, {"version": version}
        return self._script.add(
            CONTROLLER, at, "insert", "deploy", app, value=value, source=app | value
        )

    def roll_out(self, number: int, rollout: Rollout, present: bool) -> None:
        add = self._script.add
        base, derived = ("insert", "derive") if present else ("delete", "underive")
        leaf, prefix = list(PREFIXES.items())[number - 1]
        key, value = {"prefix": prefix}, {"leaf": leaf}
        source = {"file": FILE, "line": number, "revision": f"r{rollout.line}"}
        line = add(REPO, rollout.line, base, "announce", key, value=value, source=source)
        origin = {"rule": "locate", "causes": [line, self._rules["locate"]]}
        site = add(CONTROLLER, rollout.controller, derived, "site", key, value=value, **origin)
        key = {"table": "main", "dst": prefix, "name": "ctl"}
        for switch, at in rollout.switches.items():
            rule = f"{ROLES[switch]}_route"
            origin = {"rule": rule, "causes": [site, self._switches[switch], self._rules[rule]]}
            add(switch, at, derived, "route", key, value=_route(switch, leaf), **origin)


def _route(switch: str, home: str) -> dict[str, str]:
    if switch in SPINES:
        return {"action": "next", "via": home}
    return {"action": "local", "via": ""} if switch == home else {"action": "group", "via": "up"}
