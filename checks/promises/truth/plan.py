"""The script of a phase, made from its settings. The judge makes the same one again."""

import random

from ..record import SECOND, Json
from .fabric import Fabric, KnownFabric
from .ledgers import RATES, write_ledgers
from .script import Script
from .timetable import Timetable

DAY = 86_400 * SECOND
USUAL: Json = {
    "trial": False,
    "simulator": False,
    "age": 0,  # every tier's, in seconds, if it is short enough to matter
    "timed": True,  # whether what depends on the machine's speed is held against the cluster
    "pace": 1,  # of the clients
    "longest": 600,  # seconds
}


def make_plan(settings: Json) -> tuple[Script, KnownFabric]:
    """The simulator takes over `inventory`, so beside it the fabric is stamped a day back."""
    script, rng, start = Script(), random.Random(settings["seed"]), settings["start"]
    behind = DAY if settings["simulator"] else 0
    longest = settings["longest"] * SECOND
    span = start - behind, start - behind + longest
    fabric: KnownFabric
    if settings["trial"]:
        fabric = Timetable(script, *span)
    else:
        fabric = Fabric(script, rng, *span, settings["declares"])
    script.behind.update(dict.fromkeys(script.streams, behind))
    if settings["trial"] and behind:  # all of it is sent at once, before the simulator begins
        script.behind["inventory"], script.last_marks["inventory"] = 0, span[1] | 1
    write_ledgers(script, rng, start, start + longest, settings["pace"])
    if settings["trial"]:  # its clocks may be seconds off, so its silent switch stays silent
        script.holds.clear()
    fabric.writers += [[device] for device in RATES]
    return script, fabric
