"""Checkers of waits, of the rivals' progress, of nodes that end, and of the simulator's report."""

from history import check
from record import SECOND

LIMITS = {"P29": 1, "P32": 1, "P45": 1, "P30": 5, "P33": 5, "P37": 5, "P74": 5, "P81": 5}  # seconds


def noise(history, event):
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


def check_wait(history, wait):
    faults = history.faults_in(wait["began"], wait["ended"])
    promises = [fault["waits"] for fault in faults] or ["P29"]
    if None in promises:
        return
    promise, seconds = max(promises, key=LIMITS.get), (wait["ended"] - wait["began"]) / SECOND
    kind = f"a {wait['what']} waits under {LIMITS[promise]} s"
    yield check(
        promise, kind, seconds >= LIMITS[promise] and f"{seconds:.2f} s; {noise(history, wait)}"
    )
    if wait["what"] == "question":
        problem = wait["failure"] and f"{wait['failure']}; {noise(history, wait)}"
        yield check(
            "P28" if promise == "P29" else promise, "a question gets a complete answer", problem
        )


def check_duel(history, duel):
    faulty = sum(
        min(f["ended"], duel["ended"]) - max(f["began"], duel["began"])
        for f in history.faults_in(duel["began"], duel["ended"])
    )
    seconds = (duel["ended"] - duel["began"] - faulty) / SECOND
    yield check(
        "P7",
        "rivals settle an id within 5 s of all being well",
        seconds > 5 and f"rival/1/{duel['seq']}: {seconds:.1f} s",
    )
    refused = len(history.losers[duel["seq"]]) > 1
    yield check(
        "P7",
        "one of two rivals is taken",
        refused and f"rival/1/{duel['seq']}: both were refused as bad",
    )


def check_exit(history, ending):
    expected = any(fault["exits"] for fault in history.faults_in(ending["at"], ending["at"]))
    flooded = any(
        fault["keeps"] == "P15" for fault in history.faults_in(ending["at"], ending["at"])
    )
    yield check(
        "P15" if flooded else "P31",
        "no node ends by itself",
        not expected and f"{ending['node']} exited with {ending['code']}",
    )


def check_fact(history, fact):
    problem = (
        fact["expected"] != fact["got"]
        and f"{fact['what']}: expected {fact['expected']}, got {fact['got']}"
    )
    yield check(fact["promise"], "as expected: " + fact["what"].split(" (")[0], problem)


def check_simulator(history, run):
    report = run["report"]
    promises = ["P18", *sorted({f["keeps"] for f in history.faults if f["keeps"] == "P33"})]
    yield check(promises, "the simulator's agents record to the end", not report and run["tail"])
    if report:
        wrong = report["questions"]["wrong"]
        yield check(
            "P24", "the simulator gets no wrong answer", wrong and str(report["violations"])[:600]
        )
        if history.age:
            return  # its other checks do not know that this cluster's records expire
        for name, promise in (
            ("durable", promises),
            ("no_silent_loss", promises),
            ("closed", "P8"),
            ("deterministic", "P20"),
        ):
            broken = [violation for violation in report["violations"] if violation.startswith(name)]
            # It asks each node by itself, and some may have been off, restarting or removed.
            if any(
                fault["waits"] in (None, "P37", "P74") or fault["exits"] for fault in history.faults
            ):
                broken = [violation for violation in broken if "no node answered" not in violation]
            yield check(promise, f"the simulator's check {name}", broken and str(broken)[:600])
