"""Ledgers: devices that rewrite skewed keys in real time, and cite each other's newest entries."""

from itertools import accumulate
from random import Random

from ..record import SECOND, Json
from .script import Script, Story, slot

RATES = {"ledger-0": 150, "ledger-1": 60, "ledger-2": 20, "ledger-3": 20, "ledger-4": 0.5}
RESTARTING, HELD = "ledger-2", "ledger-3"
KEYS = 60
WEIGHTS = list(accumulate(1 / rank**1.2 for rank in range(1, KEYS + 1)))


def skewed_key(rng: Random) -> Json:
    return {"k": rng.choices(range(KEYS), cum_weights=WEIGHTS)[0]}


def cause(script: Script, rng: Random, own: tuple[str, Json]) -> str | Json:
    other = rng.choice(list(RATES))
    key = skewed_key(rng)
    if rng.random() < 0.03 or not script.streams[other]:
        return "ghost/1/1"  # a device that never writes
    # A record that cites its own key is left out: the docs do not say which version that means.
    citable = other != RESTARTING and (other, key) != own
    if rng.random() < 0.4 and citable and slot("entry", key) in script.live[other]:
        return {"device": other, "relation": "entry", "key": key}
    return script.streams[other][-1].id


def ledger(script: Script, rng: Random, device: str, pace: float) -> Story:
    restart_at = script.t + 15 * SECOND
    while True:
        value: Json
        key, value, draw = skewed_key(rng), {"n": rng.randrange(10**9)}, rng.random()
        value["note"] = "ü\t✓"
        old = script.live[device].get(slot("entry", key))
        if draw < 0.15 and old:
            script.add(device, "delete", "entry", key, old.line["value"])
        elif draw < 0.55:
            causes = [cause(script, rng, (device, key)) for _ in range(rng.randint(1, 2))]
            script.add(device, "derive", "entry", key, value, rule="copy", causes=causes)
        else:
            script.add(device, "insert", "entry", key, value)
        yield rng.expovariate(RATES[device] * pace)
        if device == RESTARTING and script.t > restart_at:
            yield from script.restart(device, rng.uniform(0.3, 1.5), gap_line=True)
            restart_at = script.t + 20 * SECOND


def write_ledgers(script: Script, rng: Random, start: int, end: int, pace: float) -> None:
    script.t = start
    script.holds[HELD] = [(t, t + 7 * SECOND) for t in range(start + 8 * SECOND, end, 23 * SECOND)]
    script.play([ledger(script, rng, device, pace) for device in RATES], end)
