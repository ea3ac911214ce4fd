"""Checkers of closure, and of what `explain` and `tuples` say about the ledgers."""

import json
from collections.abc import Iterator

from ..clients.askers import SIMULATED_PAIR
from ..record import SECOND, Json, iso, micros
from ..truth.script import Entry, slot
from .history import ABSENT, UNSURE, Check, History, check, differences, reasons, reply, window


def unshown(call: Json) -> set[str]:
    """The ids that an answer was asked for or refers to, and does not show."""
    answer = reply(call)
    cited = {cause for vertex in answer["vertices"] for cause in vertex["causes"]}
    cited.update(*(answer.get(field, []) for field in ("roots", "failing", "working", "chain")))
    cited.update(cause["vertex"] for cause in answer.get("causes", []))
    cited.update([call["query"]["id"]] if "id" in call["query"] else [])
    if "packet" in answer:
        cited.discard(answer["packet"]["id"])
    return cited - {vertex["id"] for vertex in answer["vertices"]}


def check_denials(history: History, call: Json) -> Iterator[Check]:
    """To say `expired` of a record that may have is no denial."""
    answer, entries, lacking = reply(call), history.script.entries, unshown(call)
    for entry in filter(None, map(entries.get, lacking | {call["query"].get("id")})):
        device = entry.line["device"]
        said = reasons(answer, device)
        excused = said & UNSURE or "expired" in said and history.may_be_gone(call, entry)
        asked_for = entry.id == call["query"].get("id")
        denied = entry.id in lacking and (not excused or asked_for and said & ABSENT)
        problem = denied and f"{entry.id}: {answer['missing']}"
        if entry.index < history.saved[device].before(call["began"] - 5 * SECOND):
            yield check("P11", "a saved record is not called absent", problem)
        if entry.index < history.shown[device].before(call["began"]):
            yield check("P5", "a shown record is not called absent", problem)


def check_closure(history: History, call: Json) -> Iterator[Check]:
    answer = reply(call)
    named = {missing["device"] for missing in answer["missing"]}
    dangling = [name for name in unshown(call) if name.split("/")[0] not in named]
    yield check(
        "P8", "each cited record is shown, or its device named", dangling and str(dangling[:3])
    )
    wrong = [v for v in answer["vertices"] if not true_vertex(history, v, answer["complete"])]
    yield check("P10", "a vertex has its true content and causes", wrong and str(wrong[0]))


def true_vertex(history: History, vertex: Json, complete: bool) -> bool:
    entry = history.script.entries.get(vertex["id"])
    if entry is None:
        return (
            vertex["device"] == "inventory" or vertex["device"] not in history.script.streams
        )  # the simulator's
    if entry.line["op"] in ("gap", "restated"):
        return True  # it has no tuple
    causes = set(vertex["causes"])
    true_causes = causes == set(entry.parents) if complete else causes <= set(entry.parents)
    return true_causes and same_tuple(entry, vertex)


def same_tuple(entry: Entry, vertex: Json) -> bool:
    same = all(vertex[field] == entry.line[field] for field in ("op", "relation", "key", "value"))
    source = vertex.get("source")
    if isinstance(source, dict):
        source = {name: value for name, value in source.items() if value}
    origin = [vertex.get("rule") or None, source] == [*map(entry.line.get, ("rule", "source"))]
    return same and origin and micros(vertex["time"]) == entry.t


def check_window(history: History, call: Json) -> Iterator[Check]:
    """The other checkers go by the stated window, so a complete answer may not narrow it."""
    answer, query = reply(call), call["query"]
    if not answer["complete"] or "until" not in query:
        return
    (since, until), asked = window(answer), micros(query["until"])
    first = min(history.settings["start"], history.fabric.first)
    late = (
        "since" in query
        and since > max(micros(query["since"]), first)
        and until >= micros(query["since"])
    )
    # The end may go back to 3 s before now, and in a diagnosis to before a leak that has not
    # settled.
    settling = history.fabric.settling if call["route"] in ("why", "losses", "impact") else 0
    early = until < asked - 5 * SECOND or (
        history.keeps_time(call) and until < min(asked, call["began"] - 3.5 * SECOND) - settling
    )
    simulated = (
        query.get("dst") == SIMULATED_PAIR["dst"]
    )  # its recording began later, and its counts close later
    yield check(
        "P72",
        f"{call['route']} is about the window that was asked",
        (until > asked or not simulated and (late or early)) and str(answer["window"]),
    )


def check_flags(history: History, call: Json) -> Iterator[Check]:
    answer = reply(call)
    agree = answer["complete"] == (not answer["missing"])
    final = answer.get("verdict") not in ("no_fault", "unexplained") or answer["complete"]
    unsure = answer.get("verdict") != "unknown" or not answer["complete"]
    problem = (
        f"{answer.get('verdict')}: complete is {answer['complete']}, missing is {answer['missing']}"
    )
    yield check("P9", "complete and missing agree", not (agree and final and unsure) and problem)
    if not history.age and not any(
        fault["keeps"] == "P17" for fault in history.faults
    ):  # a full disk drops packets
        yield check(
            "P35",
            "nothing is called expired before its age",
            "expired" in reasons(answer) and str(answer["missing"]),
        )


def check_explain(history: History, call: Json) -> Iterator[Check]:
    answer, query, script = reply(call), call["query"], history.script
    shown = {vertex["id"] for vertex in answer["vertices"]}
    entry, t = script.entries.get(query.get("id")), call["began"] - 5 * SECOND
    if entry:
        t = entry.t
    elif device := query.get("device"):
        named = any(other["device"] == device for other in answer["missing"] + answer["lagging"])
        settled = "at" not in query or micros(query["at"]) < t
        if answer["complete"] or settled and not named:
            yield from check_version(history, call, answer)
        t = micros(query.get("at")) or t
        entry = script.version_at(device, slot(query["relation"], json.loads(query["key"])), t)
    if history.age and not history.may_have_expired(call, t):
        family = filter(None, map(script.entries.get, script.ancestry(entry.id) if entry else []))
        if all(e.parents == e.line.get("causes", []) for e in family):  # none is cited by key
            problem = "expired" in reasons(answer) and answer["missing"]
            yield check("P35", "a young record keeps its ancestors", problem)
    if answer["complete"] and answer["roots"] and answer["roots"][0] in script.entries:
        yield check(
            "P10",
            "a complete tree has all true ancestors",
            differences(script.ancestry(answer["roots"][0]), shown),
        )


def check_version(history: History, call: Json, answer: Json) -> Iterator[Check]:
    query, script = call["query"], history.script
    device, which = query["device"], slot(query["relation"], json.loads(query["key"]))
    if "at" in query:
        t = micros(query["at"])
        expected = script.version_at(device, which, t) or script.removal_before(device, which, t)
        if not script.restart_in(device, t, t):
            problem = differences([expected.id] if expected else [], answer["roots"])
            words = (
                "beyond the device's mark"
                if t > history.marked[device].before(call["began"])
                else "of an acknowledged time"
            )
            yield check(
                history.unless_expired(call, t, "P10"),
                f"explain by key has the version {words}",
                problem,
            )
        yield from check_vouched(history, call, device, t, t)
    elif not script.restart_in(device, history.fresh_through(call, device), call["ended"]):
        oldest = script.version_at(device, which, history.fresh_through(call, device))
        root = script.entries.get(answer["roots"][0]) if answer["roots"] else None
        stale = oldest and (not root or root.index < oldest.index)
        yield check(
            "P11",
            "explain by key is fresh",
            oldest and stale and f"{answer['roots']}, but {oldest.id} was saved",
        )


def check_vouched(
    history: History, call: Json, device: str, since: int, until: int
) -> Iterator[Check]:
    """A complete answer about a device needs its word for the whole window."""
    sent = history.sent[device].before(call["ended"])
    yield check(
        "P13",
        f"a complete {call['route']} ends where the device's word does",
        until > sent and f"{device} was heard through {iso(sent)}",
    )
    if history.script.restarts[device]:
        restart = history.script.restart_in(device, since, until)
        yield check(
            "P23",
            f"{call['route']} about a restart is incomplete",
            restart and f"{device} was unknown from {iso(restart.down)} to {iso(restart.restated)}",
        )


def check_listing(
    promise: str, kind: str, expected: list[Entry], answer: Json, query: Json
) -> Iterator[Check]:
    """`expected` is oldest first. A truncated list has the latest."""
    limit, got = int(query.get("limit", 100)), [record["id"] for record in answer["records"]]
    entries = {entry.id: entry for entry in expected}
    latest = list(entries)[-limit:]
    altered = [
        r for r in answer["records"] if r["id"] in entries and not same_tuple(entries[r["id"]], r)
    ]
    yield check("P6", "a listing shows what was sent", altered and str(altered[0]))
    problem = differences(latest, got)
    if len(expected) > limit and not answer["truncated"]:
        problem = f"{len(got)} of {len(expected)}, and not truncated"
    yield check(promise, kind, problem or got != latest and "out of order")


def check_tuples(history: History, call: Json) -> Iterator[Check]:
    answer, query, script = reply(call), call["query"], history.script
    device, (since, until) = query["device"], window(answer)
    if history.age and not history.may_have_expired(call, since):
        yield check(
            "P35",
            "tuples of a young time have not expired",
            "expired" in reasons(answer) and "expired",
        )
    if not answer["complete"]:
        return
    yield from check_vouched(history, call, device, since, until)
    wanted = min(micros(query.get("until")) or until + 10**9, history.fresh_through(call, device))
    yield check(
        "P11",
        "tuples is fresh",
        until < wanted and f"it ends at {iso(until)}, before {iso(wanted)}",
    )
    if script.restart_in(device, since, until):
        return
    slots = (
        [slot("entry", json.loads(query["key"]))]
        if "key" in query
        else list(script.versions[device])
    )
    then = filter(None, (script.version_at(device, which, since) for which in slots))
    expected = [entry for entry in then if entry.line["op"] in ("insert", "derive")]
    later = script.streams[device][
        script.count_through(device, since) : script.count_through(device, until)
    ]
    expected += [e for e in later if "key" in e.line and slot("entry", e.line["key"]) in slots]
    promise = history.unless_expired(call, since, "P50")
    yield from check_listing(
        promise,
        "tuples lists that time's versions",
        sorted(expected, key=lambda e: e.t),
        answer,
        query,
    )
