"""One checker for each promise. Each reads the record and yields the violations that it finds."""

import bisect
import json
import math
from collections import defaultdict
from collections.abc import Callable, Iterator

from . import fabric
from .audit import is_whole
from .history import History, cited, content, records_shown, seq_of
from .readers import EXPLAIN, EXPORT, STATUS, TUPLES, WHY
from .record import VISIBLE_AFTER, Attempt, device_of, id_of, parse
from .truth import right_answers
from .writers import CONTESTED


def durable(history: History) -> Iterator[str]:
    """No export omits an acknowledged record, and in the end every node returns every device."""
    for read, denied in history.denials():
        if read.path == EXPORT and history.acknowledged.get(denied, read.sent) < read.sent:
            yield f"{denied} was acknowledged, but is not in {read}"
    audited = {
        (read.node, read.params["device"])
        for read in history.reads_of(EXPORT)
        if read.purpose == "audit" and is_whole(read.reply, history.run) and not read.reply["next"]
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
        if device and "at" not in read.params and not read.names(device):
            known = versions[device, read.params["key"]]
            due = bisect.bisect(known, (read.sent - VISIBLE_AFTER, 0))
            if due and max(map(seq_of, read.reply["roots"]), default=0) < known[due - 1][1]:
                yield f"{read.reply['roots']} is older than seq {known[due - 1][1]} in {read}"


def no_silent_loss(history: History) -> Iterator[str]:
    """A write is saved whole or says otherwise, and no export or mark skips a record."""
    for write in history.writes:
        if write.status == 200 and len(write.acknowledged) != len(write.lines):
            yield f"{write} succeeded, but counts only {len(write.acknowledged)} of its lines"
    for read in history.reads_of(EXPORT):
        device = read.params["device"]
        expected = seq_of(read.params.get("from", f"{device}/1/1"))
        for line in read.reply["lines"]:
            expected = history.next_kept(read, expected, before=line.get("seq", math.inf))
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


def expiry(history: History) -> Iterator[str]:
    """Nothing is called expired that retention must keep, and no window steps around what is."""
    for read in history.reads:
        reasons = [entry["reason"] for entry in read.reply.get("missing", [])]
        if "expired" in [*reasons, read.reply.get("incomplete")]:
            if not _may_need_expired(history, read):
                yield f"what it needs must be kept, but is called expired in {read}"
        elif history.run.retention and read.reply.get("complete") and "since" in read.params:
            since = read.reply["window"]["since"]
            if parse(read.params["since"]) < parse(since) < parse(read.reply["window"]["until"]):
                yield f"the window silently begins later, at {since}, in {read}"


def _may_need_expired(history: History, read: Attempt) -> bool:
    params = read.params
    if read.path == EXPORT:
        return history.run.retention is not None  # `no_silent_loss` looks at each hole.
    if "id" in params:
        # A record's ancestors stay for as long as it is inside the window.
        lines = history.sent.get(params["id"], {}).values()
        return any(history.is_past_retention(parse(line["time"]), read) for line in lines)
    if read.path == WHY and params["dst"] != fabric.DESTINATION:
        return history.run.retention is not None  # The loss may be far older than the window.
    asked = params.get("at") or params.get("since") or params.get("until")
    earliest = parse(asked) if asked else read.sent - VISIBLE_AFTER
    return history.is_past_retention(earliest - (fabric.ROUND if read.path == WHY else 0), read)


CHECKERS: list[Callable[[History], Iterator[str]]] = [
    durable,
    closed,
    fresh,
    no_silent_loss,
    deterministic,
    right_answers,
    once_shown,
    never_overwritten,
    expiry,
]
