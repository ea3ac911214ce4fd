"""Gives each event of a record to its checkers, and tallies the results by promise."""

from collections import Counter, defaultdict

from check_diagnoses import check_changes, check_pairs, check_repeat, check_why
from check_graphs import check_closure, check_explain, check_flags, check_tuples, check_window
from check_records import (
    check_export,
    check_status,
    check_status_code,
    check_write,
    missing_records,
)
from check_waits import check_duel, check_exit, check_fact, check_simulator, check_wait
from history import reply
from record import SECOND, iso

BY_ROUTE = {
    "why": [check_flags, check_closure, check_why, check_repeat],
    "explain": [check_flags, check_closure, check_explain],
    "tuples": [check_flags, check_tuples],
    "changes": [check_flags, check_changes],
    "losses": [check_flags, check_pairs],
    "impact": [check_flags, check_pairs],
    "packets": [check_flags, check_repeat],
    "traffic": [check_flags, check_repeat],
    "export": [check_export],
    "status": [check_status],
}
BY_EVENT = {
    "wait": check_wait,
    "duel": check_duel,
    "exit": check_exit,
    "fact": check_fact,
    "simulator": check_simulator,
}


def checks_of(history, event):
    if event["event"] in BY_EVENT:
        yield from BY_EVENT[event["event"]](history, event)
        return
    yield from check_status_code(history, event)
    if event["route"] == "records":
        yield from check_write(history, event)
    elif event["status"] == 200:
        if "window" in reply(event):
            yield from check_window(history, event)
        for checker in BY_ROUTE[event["route"]]:
            yield from checker(history, event)


def judged(history):
    return history.calls + [event for kind in BY_EVENT for event in history.events[kind]]


def place(history, event):
    if event["event"] != "call":
        t = event.get("began", event.get("at"))
        return f"{iso(t)[11:23]}, {history.during(event)}" if t else ""
    query = "&".join(f"{name}={value}" for name, value in event["query"].items())
    request = f"{event['node']} {event['route']}?{query}"
    return f"{iso(event['began'])[11:23]}, {history.during(event)}; {request}"


def judge(history):
    """For each promise: the number of checks, and the problems of each kind."""
    counts, problems = Counter(), defaultdict(lambda: defaultdict(list))
    for event in judged(history):
        for result in checks_of(history, event):
            for promise in result.promises:
                counts[promise] += event.get("cases", 1)
                if result.problem:
                    problems[promise][result.kind].append(
                        f"{result.problem} [{place(history, event)}]"
                    )
    return counts, problems


def figures(history):
    reads = [call for call in history.calls if call["route"] != "records" and call["status"] == 200]
    complete = Counter(call["route"] for call in reads if reply(call).get("complete", True))
    report = next((run["report"] for run in history.events["simulator"]), None) or {}
    machine = history.events["machine"]
    return {
        "records acknowledged": sum(
            saved.values[-1] for saved in history.saved.values() if saved.values
        )
        + sum(tally["acknowledged"] for tally in history.events["tally"]),
        "of them missing": len(missing_records(history))
        + sum(tally["missing"] for tally in history.events["tally"]),
        "flood records acknowledged": sum(
            c["lines"] for c in history.calls if c.get("flood") and c["status"] == 200
        ),
        "replies checked": len(reads),
        "complete ones": dict(complete),
        "errors": dict(Counter(call["status"] for call in history.calls if call["status"] != 200)),
        "faults": len(history.faults),
        "simulator": {
            name: report.get(name)
            for name in ("questions", "changes_per_s", "packets_per_s", "gap_seconds")
        }
        if report
        else None,
        "highest load average": max((m["load"] for m in machine), default=0) // 1,
        "own lag, ms": max((m["lag"] for m in machine), default=0) // 1000,
    }


def wait_table(history):
    rows = defaultdict(lambda: {"write": 0, "question": 0, "rivals": 0, "failed": 0, "asked": 0})
    for event in history.events["wait"] + history.events["duel"]:
        faults = history.faults_in(event["began"], event["ended"])
        row, what = rows[faults[0]["name"] if faults else "no fault"], event.get("what", "rivals")
        row[what] = max(row[what], (event["ended"] - event["began"]) / SECOND)
        row["asked"] += what == "question"
        row["failed"] += bool(event.get("failure"))
    if rows:
        yield "longest write, question, rivals (s); questions failed"
    for name, row in rows.items():
        longest = " ".join(f"{row[what]:6.2f}" for what in ("write", "question", "rivals"))
        yield f"{longest} {row['failed']:4} of {row['asked']:<4} {name}"
