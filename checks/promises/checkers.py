"""One checker for each promise. Each reads the record and yields the violations that it finds."""

import bisect
import json
from collections import defaultdict
from collections.abc import Callable, Iterator

from . import fabric
from .history import History, cited, content, records_shown, seq_of
from .readers import EXPLAIN, EXPORT, STATUS, TUPLES, WHY
from .record import SECOND, Attempt, Json, device_of, id_of, parse
from .writers import CONTESTED

VISIBLE_AFTER = 5 * SECOND


def durable(history: History) -> Iterator[str]:
    """No export omits an acknowledged record, and in the end every node returns every device."""
    for read, denied in history.denials():
        if read.path == EXPORT and history.acknowledged.get(denied, read.sent) < read.sent:
            yield f"{denied} was acknowledged, but is not in {read}"
    audited = {
        (read.node, read.params["device"])
        for read in history.reads_of(EXPORT)
        if read.purpose == "audit" and not read.reply["incomplete"] and not read.reply["next"]
    }
    devices = {device_of(saved) for saved in history.acknowledged} - {"inventory", fabric.MUTE}
    for node in history.nodes:
        for device in sorted(devices):
            if (node, device) not in audited:
                yield f"after the faults, {node} never returned all of {device}"


def closed(history: History) -> Iterator[str]:
    """An answer has every ancestor, or is incomplete and names the device of each that it lacks."""
    for read in history.reads_of(WHY) + history.reads_of(EXPLAIN) + history.reads_of(TUPLES):
        missing = {entry["device"] for entry in read.reply["missing"]}
        if read.reply["complete"] == bool(missing):
            yield f"complete is {read.reply['complete']} but missing is {missing} in {read}"
        for absent in sorted(cited(read) - {id_of(line) for line in records_shown(read)}):
            if device_of(absent) not in missing:
                yield f"{absent} is neither shown nor its device named in {read}"


def fresh(history: History) -> Iterator[str]:
    """A read has what was acknowledged 5 s before it, or says that the device is behind."""
    for read, denied in history.denials():
        if history.acknowledged.get(denied, read.sent) < read.sent - VISIBLE_AFTER:
            yield f"{denied} was acknowledged over 5 s before, but is called absent in {read}"
    yield from _stale_versions(history)
    for read in history.reads_of(STATUS):
        listed = {entry["device"]: entry for entry in read.reply["devices"]}
        for device, marks in history.marks.items():
            if marks[0][0] > read.sent - VISIBLE_AFTER:
                continue
            if device not in listed:
                if read.reply["complete"]:
                    yield f"{device} is silently left out of {read}"
            elif not listed[device]["lagging"]:
                through = listed[device]["complete_through"]
                if not through or parse(through) < read.sent - VISIBLE_AFTER:
                    yield f"{device}, complete through {through}, is not lagging in {read}"
    audits = [read for read in history.reads_of(STATUS) if read.purpose == "audit"]
    for node in sorted(set(history.nodes) - {a.node for a in audits if a.reply["complete"]}):
        yield f"after the faults, {node} never gave a complete status"
    for read in history.reads_of(WHY) + history.reads_of(TUPLES):
        if read.reply["complete"]:
            window = read.reply["window"]
            if parse(window["until"]) < parse(read.params["until"]) - VISIBLE_AFTER:
                yield f"the window was cut short, to {window['until']}, in {read}"
            if read.params.get("dst") == fabric.MUTE_RACK:
                yield f"{fabric.MUTE} is silent, but the answer is complete in {read}"


def _stale_versions(history: History) -> Iterator[str]:
    versions: dict[tuple[str, str], list[tuple[int, int]]] = defaultdict(list)
    for saved, when in history.acknowledged.items():
        key = json.dumps(next(iter(history.sent[saved].values()))["key"])
        versions[device_of(saved), key].append((when, seq_of(saved)))
    for read in history.reads_of(EXPLAIN):
        device = read.params.get("device")
        if device and "at" not in read.params and not _is_named(device, read):
            known = versions[device, read.params["key"]]
            due = bisect.bisect(known, (read.sent - VISIBLE_AFTER, 0))
            if due and max(map(seq_of, read.reply["roots"]), default=0) < known[due - 1][1]:
                yield f"{read.reply['roots']} is older than seq {known[due - 1][1]} in {read}"


def _is_named(device: str, read: Attempt) -> bool:
    return any(entry["device"] == device for entry in read.reply["missing"] + read.reply["lagging"])


def no_silent_loss(history: History) -> Iterator[str]:
    """A write is saved whole or says otherwise, and no export or mark skips a record."""
    for write in history.writes:
        if write.status == 200 and len(write.acknowledged) != len(write.lines):
            yield f"{write} succeeded, but counts only {len(write.acknowledged)} of its lines"
    for read in history.reads_of(EXPORT):
        device = read.params["device"]
        expected = seq_of(read.params.get("from", f"{device}/1/1"))
        for line in read.reply["lines"]:
            if line["op"] == "progress":
                following = history.sent.get(f"{device}/1/{expected}", {}).values()
                if any(parse(sent["time"]) < parse(line["time"]) for sent in following):
                    yield f"the mark {line['time']} passes over seq {expected} in {read}"
            elif line["seq"] == expected:
                expected += 1
            else:
                yield f"seq {line['seq']} stands where {expected} should in {read}"
                break


def deterministic(history: History) -> Iterator[str]:
    """Complete answers for one stated window agree, whichever node gave them and whenever."""
    first: dict[tuple[str, int, int], Attempt] = {}
    for read in history.reads_of(WHY):
        if read.reply["complete"]:
            window = read.reply["window"]
            question = (read.params["dst"], parse(window["since"]), parse(window["until"]))
            earlier = first.setdefault(question, read)
            for field in ("verdict", "causes", "vertices"):
                if read.reply[field] != earlier.reply[field]:
                    yield f"{field} differs between {earlier} and {read}"
            asked = (read.params["dst"], parse(read.params["since"]), parse(read.params["until"]))
            if asked != question and asked in first and first[asked].done < read.sent:
                yield f"the stated window of {first[asked]} became {window} in {read}"


def right_answers(history: History) -> Iterator[str]:
    """Every complete answer about the known fabric or a ledger is the truth for its window."""
    yield from _wrong_versions(history)
    for read in history.reads_of(WHY):
        answer = read.reply
        if answer["complete"] and read.params["dst"] == fabric.DESTINATION:
            since, until = (parse(answer["window"][end]) for end in ("since", "until"))
            truth = _truth(fabric.latest_spell(history.fabric_start, since, until), until)
            if (said := _gist(answer)) != truth:
                yield f"the truth is {truth}, not {said} as in {read}"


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
        if "at" in read.params and not _is_named(read.params["device"], read):
            at, key = parse(read.params["at"]), json.loads(read.params["key"])
            lines = history.versions(read.params["device"], at, at)
            roots = [id_of(line) for line in lines if line["key"] == key]
            if at < read.sent - VISIBLE_AFTER and read.reply["roots"] != roots:
                yield f"the version is {roots}, not {read.reply['roots']} as in {read}"


def _truth(spell: fabric.Spell | None, until: int) -> list[object]:
    if not spell:
        return ["no_fault", []]
    ended = spell.ended if spell.ended <= until else None
    blame = [("faults.conf", spell.line)]
    return ["cause", blame, spell.symptom, [spell.switch], spell.share, spell.began, ended]


def _gist(answer: Json) -> list[object]:
    gist = [answer["verdict"], [(c.get("file"), c.get("line")) for c in answer["causes"]]]
    if loss := answer["loss"]:
        gist += [loss["symptom"], loss["at"], loss["share"]]
        gist += [loss[end] and parse(loss[end]) for end in ("began", "ended")]
    return gist


def once_shown(history: History) -> Iterator[str]:
    """No read denies a record that an earlier read showed."""
    for read, denied in history.denials():
        if history.shown.get(denied, read.sent) < read.sent:
            yield f"{denied} had been shown, but is called absent in {read}"


def never_overwritten(history: History) -> Iterator[str]:
    """An id has one content, which a client sent and which was not refused as bad."""
    known: dict[str, tuple[str, Attempt]] = {}
    for attempt in history.attempts:
        for line in attempt.acknowledged + records_shown(attempt):
            if line["op"] == "progress":
                continue
            name, text = id_of(line), content(line)
            if text not in history.sent.get(name, {}):
                yield f"nobody sent {name} as {text}, shown in {attempt}"
            elif known.setdefault(name, (text, attempt))[0] != text:
                yield f"{name} has one content in {known[name][1]} and another in {attempt}"
    for write in history.writes:
        if write.outcome == "refused":
            line = write.lines[write.reply["refusal"]["line"] - 1]
            if line["device"] != CONTESTED:
                yield f"a good line was refused as bad in {write}: {write.reply['refusal']}"
            elif known.get(id_of(line), ("",))[0] == content(line):
                yield f"{id_of(line)} was refused as bad in {write}, but is saved"


CHECKERS: list[Callable[[History], Iterator[str]]] = [
    durable,
    closed,
    fresh,
    no_silent_loss,
    deterministic,
    right_answers,
    once_shown,
    never_overwritten,
]
