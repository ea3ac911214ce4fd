"""Checkers of waits, of the rivals' progress, of nodes that end, and of the simulator's report."""

import re
from collections.abc import Iterator

from ..record import SECOND, Json
from .history import Check, History, check, reply

LIMITS = {  # seconds
    **dict.fromkeys(["P29", "P32", "P45", "P101", "P102"], 1),
    **dict.fromkeys(["P30", "P37", "P74", "P81"], 5),
}
# The simulator also reads back during its run, from any node, and does not know when all were off.
# Its complaints after the run name the node that was asked.
UNANSWERED_IN_RUN = re.compile(
    r"durable: the acknowledged record \S+ cannot be read: no node answered \(.*\)"
)
NODE_GONE = re.compile(r"durable: (\S+) cannot be checked after the run: .*")
BEHIND_SCHEDULE = re.compile(r"the .* s behind the scenario's (traffic|changes)")


def noise(history: History, event: Json) -> str:
    samples = [
        m
        for m in history.events["machine"]
        if m["began"] < event["ended"] and event["began"] < m["ended"]
    ]
    lag, load = (
        max((m["lag"] for m in samples), default=0),
        max((m["load"] for m in samples), default=0),
    )
    return f"load average {load:.0f}, the check's own lag {lag // 1000} ms"


def check_wait(history: History, wait: Json) -> Iterator[Check]:
    if not history.timed:
        return
    faults = history.faults_in(wait["began"], wait["ended"])
    promises = [fault["waits"] for fault in faults] or ["P29"]
    for fault in faults:
        if fault["answers"] and wait["what"] == "question":
            yield check(fault["answers"], "a question gets a complete answer", wait["failure"])
    if None in promises:
        return
    promise, seconds = (
        max(promises, key=lambda p: LIMITS[p]),
        (wait["ended"] - wait["began"]) / SECOND,
    )
    kind = f"a {wait['what']} waits under {LIMITS[promise]} s"
    yield check(
        promise, kind, seconds >= LIMITS[promise] and f"{seconds:.2f} s; {noise(history, wait)}"
    )
    if wait["what"] == "question":
        problem = wait["failure"] and f"{wait['failure']}; {noise(history, wait)}"
        yield check(
            "P28" if promise == "P29" else promise, "a question gets a complete answer", problem
        )


def check_partial_status(history: History, call: Json) -> Iterator[Check]:
    faults = history.faults_in(call["began"], call["ended"])
    mild = all(LIMITS.get(f["waits"]) == 1 and f["nodes"] for f in faults)
    if history.timed and mild and not any(call["node"] in f["nodes"] for f in faults):
        partial = "as_of" not in call and not reply(call)["complete"]
        yield check("P104", "a sound node's status is complete", partial and noise(history, call))


def rivals_go_on(fault: Json) -> bool:
    """Any two replicas decide a disputed id, unless they have lost what they knew of it."""
    one_is_away = fault["waits"] == "P30" and fault["keeps"] in (None, "P17")
    return LIMITS.get(fault["waits"]) == 1 or one_is_away


def check_duel(history: History, duel: Json) -> Iterator[Check]:
    faults = history.faults_in(duel["began"], duel["ended"])
    excused = sum(
        min(fault["ended"], duel["ended"]) - max(fault["began"], duel["began"])
        for fault in faults
        if not rivals_go_on(fault)
    )
    if not history.timed:
        # A dispute is a write and its repeat, so a slow machine shows in the plain writes too.
        spans = [duel, *faults]
        began, ended = min(s["began"] for s in spans), max(s["ended"] for s in spans)
        writes = [w for w in history.events["wait"] if w["what"] == "write"]
        near = [
            w["ended"] - w["began"] for w in writes if began < w["ended"] and w["began"] < ended
        ]
        excused += 2 * max(near, default=0)
    seconds = (duel["ended"] - duel["began"] - excused) / SECOND
    problem = seconds >= 5 and f"rival/1/{duel['seq']}: {seconds:.1f} s; {noise(history, duel)}"
    yield check("P7", "rivals settle an id within 5 s", problem)
    refused = len(history.losers[duel["seq"]]) > 1
    yield check(
        "P7",
        "one of two rivals is taken",
        refused and f"rival/1/{duel['seq']}: both were refused as bad",
    )


def check_exit(history: History, ending: Json) -> Iterator[Check]:
    expected = any(fault["exits"] for fault in history.faults_in(ending["at"], ending["at"]))
    flooded = any(
        fault["keeps"] == "P15" for fault in history.faults_in(ending["at"], ending["at"])
    )
    yield check(
        "P15" if flooded else "P31",
        "no node ends by itself",
        not expected and f"{ending['node']} exited with {ending['code']}",
    )


def check_fact(history: History, fact: Json) -> Iterator[Check]:
    problem = (
        fact["expected"] != fact["got"]
        and f"{fact['what']}: expected {fact['expected']}, got {fact['got']}"
    )
    yield check(fact["promise"], "as expected: " + fact["what"].split(" (")[0], problem)


def is_excused(history: History, violation: str, faults: list[Json]) -> bool:
    if not history.settings["trial"]:
        # It asks each node by itself, and some may have been off, restarting or removed.
        away = any(f["waits"] in (None, "P37", "P74") or f["exits"] for f in faults)
        return away and "no node answered" in violation
    if UNANSWERED_IN_RUN.fullmatch(violation):
        return any(fault["keeps"] == "P2" for fault in faults)
    if gone := NODE_GONE.fullmatch(violation):
        return any(f["name"].startswith("remove ") and gone[1] in f["nodes"] for f in faults)
    return not history.timed and bool(BEHIND_SCHEDULE.fullmatch(violation))


def covers(simulation: Json, fault: Json) -> bool:
    began, ends = simulation.get("stretch", (0, 2**62))
    return bool(began <= fault["began"] and fault.get("served", 0) < ends)


def check_fault(history: History, fault: Json) -> Iterator[Check]:
    if history.settings["trial"] and history.settings["simulator"]:
        covered = any(covers(simulation, fault) for simulation in history.events["simulator"])
        yield check(
            "P18", "the simulator's load outlasts each fault", not covered and fault["name"]
        )


def check_simulator(history: History, simulation: Json) -> Iterator[Check]:
    report = simulation["report"]
    promises = ["P18", *sorted({f["keeps"] for f in history.faults if f["keeps"] == "P33"})]
    yield check(
        promises, "the simulator's agents record to the end", not report and simulation["tail"]
    )
    if not report:
        return
    wrong = report["questions"]["wrong"] and str(report["violations"])[:600]
    yield check("P24", "the simulator gets no wrong answer", wrong)
    if history.age:
        return  # its other checks do not know that this cluster's records expire
    faults = [fault for fault in history.faults if covers(simulation, fault)]
    left = [v for v in report["violations"] if not is_excused(history, v, faults)]
    named = {
        "durable": promises,
        "no_silent_loss": promises,
        "closed": ["P8"],
        "deterministic": ["P20"],
    }
    for name, promise in named.items():
        broken = [violation for violation in left if violation.startswith(name)]
        yield check(promise, f"the simulator's check {name}", broken and str(broken)[:600])
    if history.settings["trial"]:
        rest = [violation for violation in left if not violation.startswith(tuple(named))]
        yield check("P18", "the simulator has no other complaint", rest and str(rest)[:600])
