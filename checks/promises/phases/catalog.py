"""Every phase, with what it needs of the machine. The longest of each kind come first."""

from collections.abc import Callable
from dataclasses import dataclass

from ..frames.run import Run
from ..frames.trial import QUICK_SECONDS, TRIAL_SECONDS
from ..truth.plan import USUAL
from . import trials
from .adapters import adapters
from .agents import agents, spools
from .archives import archives
from .commands import commands
from .credentials import credentials
from .edges import edges, interfaces
from .failures import crashes, disks, links, overload, retention, retention_traffic, zones
from .incidents import incidents
from .indexed import indexed
from .limits import citations, heaps
from .members import members, small_disks
from .outages import outages, returns
from .overlaps import overlaps, overlaps_by_key, overlaps_without_rules
from .releases import releases
from .restores import backups, restores
from .runbook import moves, replacements, runbook
from .store import budgets, stores, sweeps
from .storm import storm, storm_retention


@dataclass(frozen=True)
class Phase:
    drive: Callable[[Run], None]
    cores: int  # with about 2.5 GiB of memory each
    seconds: int = USUAL["longest"]
    has_namespaces: bool = True


def by_name(*phases: Phase) -> dict[str, Phase]:
    return {phase.drive.__name__.removeprefix("quick_"): phase for phase in phases}


TRIALS = trials.membership, trials.restarts, trials.clocks, trials.crashes_in_sweeps
LOADED = members, crashes, small_disks, disks, overload, zones
LIGHT = links, retention, credentials
QUIET = (
    *(runbook, moves, sweeps, adapters, agents, stores, spools, returns, outages, replacements),
    *(restores, archives, heaps, citations, backups, budgets, indexed, commands, incidents),
    *(overlaps, overlaps_by_key, overlaps_without_rules, interfaces, edges, releases),
)
FULL = by_name(
    *(Phase(trial, 3, TRIAL_SECONDS, False) for trial in (*TRIALS, trials.slow_disks)),
    *(Phase(drive, 3) for drive in LOADED),
    *(Phase(drive, 2) for drive in LIGHT),
    *(Phase(drive, 1) for drive in QUIET),
)
EXTRA = by_name(*(Phase(drive, 3) for drive in (storm, storm_retention, retention_traffic)))
# These must pass beside other work, so they are given far more than they use.
QUICK = by_name(
    *(
        Phase(trial, 6, QUICK_SECONDS, False)
        for trial in (
            trials.quick_crashes,
            trials.quick_clocks,
            trials.quick_operations,
            trials.quick_retention,
        )
    )
)
