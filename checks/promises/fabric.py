"""A fabric small enough that the truth about every moment is known.

    rack 9001 - tor-a - agg-0, agg-1 - tor-b - rack 9002
                      \\ tor-mute - rack 9003

Time passes in rounds. In two rounds of three a config line breaks 9001 -> 9002 and is removed
again, and in every round an innocent line is written just after it. `tor-mute` never writes again
after its first tables. The config, the app and each switch are separate writers, so a record often
arrives before its cause.

Rack 9004 joins `tor-b` late. A line that was removed at the start had given `tor-a` its route,
which a sweep may by then have forgotten.
"""

import dataclasses

from .record import SECOND, Json
from .script import Script

SOURCE, DESTINATION, MUTE_RACK, LATE_RACK = "9001", "9002", "9003", "9004"
CONFIG, APP, MUTE = "check-config", "check-app", "check-tor-mute"
TOR_A, TOR_B = "check-tor-a", "check-tor-b"
AGGS = ["check-agg-0", "check-agg-1"]
PREFIXES = {TOR_A: "172.16.1.0/24", TOR_B: "172.16.2.0/24", MUTE: "172.16.3.0/24"}
ROUND = 2 * SECOND
# Outside the other racks' /8.
LATE_PREFIX = "192.168.4.0/24"
LATE_LINE = {"file": "late.conf", "line": 1}
LATE_RACK_AFTER = 145 * SECOND


@dataclasses.dataclass(frozen=True)
class Spell:
    line: int
    symptom: str
    switch: str
    share: float
    began: int
    ended: int


def spell_of(start: int, number: int) -> Spell | None:
    if number % 3 == 0:
        return None
    began = start + number * ROUND + SECOND // 2
    ended = began + SECOND
    if number % 3 == 1:
        return Spell(number, "acl_deny", TOR_B, 1.0, began, ended)
    return Spell(number, "discard", AGGS[number % 2], 0.5, began, ended)


def latest_spell(start: int, since: int, until: int) -> Spell | None:
    for number in range((until - start) // ROUND, max(0, (since - start) // ROUND) - 1, -1):
        spell = spell_of(start, number)
        if spell and spell.began <= until and spell.ended > since:
            return spell
    return None


def write(script: Script, start: int, end: int) -> None:
    _first_state(script, start)
    _late_rack(script, start)
    for number in range((end - start) // ROUND + 1):
        if spell := spell_of(start, number):
            _roll_out(script, spell, spell.began, "insert", "derive")
        _decoy(script, number, start + number * ROUND + 600_000)
        if spell:
            _roll_out(script, spell, spell.ended, "delete", "underive")


def _static(prefix: str) -> Json:
    return {"table": "main", "dst": prefix, "name": "static"}


def _first_state(script: Script, at: int) -> None:
    for rack, (tor, prefix) in enumerate(PREFIXES.items(), int(SOURCE)):
        script.rack(at, rack, prefix, tor)
        script.leaf(at, tor, prefix, AGGS)
        for other in PREFIXES.values():
            action, via = ("local", "") if other == prefix else ("group", "up")
            script.fact(tor, at, "route", _static(other), action=action, via=via)
        for agg in AGGS:
            script.fact(agg, at, "route", _static(prefix), action="next", via=tor)


def _late_rack(script: Script, start: int) -> None:
    key = _static(LATE_PREFIX)
    script.fact(TOR_B, start, "attached", {"prefix": LATE_PREFIX})
    script.fact(TOR_B, start, "route", key, action="local", via="")
    for agg in AGGS:
        script.fact(agg, start, "route", key, action="next", via=TOR_B)
    up = {"action": "group", "via": "up"}
    for at, base, derived in (
        (start, "insert", "derive"),
        (start + SECOND // 2, "delete", "underive"),
    ):
        line = script.add(CONFIG, at, base, "check_late", {}, source=LATE_LINE)
        script.add(TOR_A, at, derived, "route", key, value=up, rule="put", causes=[line])
    script.rack(start + LATE_RACK_AFTER, int(LATE_RACK), LATE_PREFIX, TOR_B)


def _roll_out(script: Script, spell: Spell, at: int, base: str, derived: str) -> None:
    name = {"name": f"line-{spell.line}"}
    match = name | {"dst": PREFIXES[TOR_B]}
    key: Json
    if spell.symptom == "acl_deny":
        relation, value = "acl", {"action": "deny"}
        key = match | {"priority": 500, "src": "0.0.0.0/0", "port": 0}
    else:
        relation, value = "route", {"action": "discard", "via": ""}
        key = match | {"table": "pinned"}
    source = {"file": "faults.conf", "line": spell.line}
    line = script.add(CONFIG, at - 2000, base, "check_line", name, source=source)
    wish = script.add(APP, at - 1000, derived, "check_wish", name, rule="read", causes=[line])
    script.add(spell.switch, at, derived, relation, key, value=value, rule="put", causes=[wish])


def _decoy(script: Script, number: int, at: int) -> None:
    source = {"file": "decoys.conf", "line": number + 1}
    line = script.add(CONFIG, at, "insert", "check_decoy", {}, source=source)
    key = {"name": "decoy", "priority": 1, "src": "0.0.0.0/0", "dst": PREFIXES[TOR_B], "port": 0}
    value = {"action": "permit"}
    script.add(TOR_B, at + 1000, "derive", "acl", key, value=value, rule="put", causes=[line])
