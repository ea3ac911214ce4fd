"""The checkers that hold complete answers to what is known to be true."""

import json
from collections.abc import Iterator

from . import fabric, rollouts
from .audit import repair_windows
from .history import History
from .readers import EXPLAIN, TUPLES, WHY
from .record import VISIBLE_AFTER, Attempt, Json, id_of, parse, stamp

_NO_FAULT: Json = {"verdict": "no_fault", "blamed": [], "loss": None}


def right_answers(history: History) -> Iterator[str]:
    """Every complete answer about the first fabric or a ledger is the truth for its window."""
    yield from _wrong_versions(history)
    for read in history.reads_of(WHY):
        answer = read.reply
        if answer["complete"] and read.params["dst"] == fabric.DESTINATION:
            since, until = (parse(answer["window"][end]) for end in ("since", "until"))
            truth = _truth(fabric.latest_spell(history.run.fabric_start, since, until), until)
            yield from _mistakes(truth, history, read)
        elif answer["complete"] and read.params["dst"] == fabric.LATE_RACK:
            yield from _mistakes({"blamed": [tuple(fabric.LATE_LINE.values())]}, history, read)


def _wrong_versions(history: History) -> Iterator[str]:
    for read in history.reads_of(TUPLES):
        if read.reply["complete"]:
            window = read.reply["window"]
            since = window["since" if "since" in read.params else "until"]
            lines = history.versions(read.params["device"], parse(since), parse(window["until"]))
            truth = {id_of(line): line["value"] for line in lines}
            if (said := {id_of(line): line["value"] for line in read.reply["records"]}) != truth:
                yield f"the versions are {truth}, not {said} as in {read}"
    for read in history.reads_of(EXPLAIN):
        if "at" in read.params and not read.names(read.params["device"]):
            at, key = parse(read.params["at"]), json.loads(read.params["key"])
            lines = history.versions(read.params["device"], at, at)
            roots = [id_of(line) for line in lines if line["key"] == key]
            if at < read.sent - VISIBLE_AFTER and read.reply["roots"] != roots:
                yield f"the version is {roots}, not {read.reply['roots']} as in {read}"


def _truth(spell: fabric.Spell | None, until: int) -> Json:
    if not spell:
        return _NO_FAULT
    loss = {"symptom": spell.symptom, "at": [spell.switch], "share": spell.share}
    return (
        {"verdict": "cause", "blamed": [("faults.conf", spell.line)]} | loss | _span(spell, until)
    )


def _span(loss: fabric.Spell | rollouts.Outage, until: int) -> Json:
    return {"began": stamp(loss.began), "ended": stamp(loss.ended) if loss.ended <= until else None}


def _mistakes(truth: Json, history: History, read: Attempt) -> Iterator[str]:
    """Compares those of an answer's facts that `truth` has."""
    answer = read.reply
    said = {"verdict": answer["verdict"], "loss": answer["loss"]} | (answer["loss"] or {})
    said["blamed"] = [(cause.get("file"), cause.get("line")) for cause in answer["causes"]]
    said["vertices"] = [cause["vertex"] for cause in answer["causes"]]
    said["repair"] = answer.get("context", {}).get("repair")
    said |= {end: stamp(parse(said[end])) for end in ("began", "ended") if said.get(end)}
    if "began" in truth and history.is_past_retention(parse(truth["began"]), read):
        said["began"] = said.get("began") or truth["began"]
    if wrong := {fact: said.get(fact) for fact in truth if said.get(fact) != truth[fact]}:
        yield f"the truth is { ({fact: truth[fact] for fact in wrong}) }, not {wrong} as in {read}"


def slow_repairs(history: History) -> Iterator[str]:
    """However late the switches are, the deleted line is blamed, and its return is the repair."""
    answered = set()
    for read in history.reads_of(WHY):
        if read.reply["complete"] and read.params["dst"] == rollouts.DESTINATION:
            answered.add((read.node, read.params["until"]))
            since, until = (parse(read.reply["window"][end]) for end in ("since", "until"))
            outage = rollouts.latest_outage(history.run.fabric_start, since, until)
            yield from _mistakes(_outage_truth(outage, until), history, read)
    for node in history.nodes:
        for window in repair_windows(history.run):
            if (node, window["until"]) not in answered:
                yield f"after the faults, {node} never gave a complete answer for {window}"


def _outage_truth(outage: rollouts.Outage | None, until: int) -> Json:
    if not outage:
        return _NO_FAULT
    repair = {"vertex": outage.repair_id, "applied": outage.ended <= until}
    return _span(outage, until) | {
        "verdict": "cause",
        "vertices": [outage.removal_id],
        "symptom": "no_route",
        "repair": repair if outage.repair.line <= until else None,
    }
