"""What the record proves: what was sent, and what was acknowledged or shown, and when."""

import bisect
import json
import math
from collections import defaultdict
from collections.abc import Iterator, Sequence

from .audit import is_whole
from .fabric import LATE_PREFIX
from .readers import EXPORT
from .record import Attempt, Fault, Json, Run, device_of, id_of, parse


def content(line: Json) -> str:
    """A record as it is sent, exported or shown as a vertex, in one comparable form."""
    source = line.get("source")
    if isinstance(source, dict):
        source = {name: value for name, value in source.items() if value}
    fields = [
        line.get(name) or None for name in ("op", "relation", "key", "value", "rule", "causes")
    ]
    return json.dumps([parse(line["time"]), *fields, source], sort_keys=True)


def records_shown(attempt: Attempt) -> list[Json]:
    lines = attempt.reply.get("vertices") or attempt.reply.get("lines") or []
    return [line for line in lines if line["op"] != "progress"]


def seq_of(record_id: str) -> int:
    return int(record_id.split("/")[2])


def _time(line: Json) -> int:
    return parse(line["time"])


class History:
    def __init__(self, attempts: list[Attempt], run: Run, faults: Sequence[Fault] = ()) -> None:
        self.attempts = attempts
        self.run = run
        self.faults = faults
        self.nodes = run.members_after(faults)
        self.writes = [attempt for attempt in attempts if attempt.lines]
        self.reads = [a for a in attempts if not a.lines and a.status == 200]
        # By id: each content that was sent; when it was first acknowledged; when first shown.
        self.sent: dict[str, dict[str, Json]] = defaultdict(dict)
        self.acknowledged: dict[str, int] = {}
        self.shown: dict[str, int] = {}
        self._first_sent: dict[str, int] = {}
        # By device, in order of acknowledgement: when, and the mark.
        self.marks: dict[str, list[tuple[int, int]]] = defaultdict(list)
        for write in sorted(self.writes, key=lambda write: write.done):
            for line in write.lines:
                if line["op"] != "progress":
                    self.sent[id_of(line)][content(line)] = line
                    first = self._first_sent.get(id_of(line), write.sent)
                    self._first_sent[id_of(line)] = min(first, write.sent)
            for line in write.acknowledged:
                if line["op"] == "progress":
                    self.marks[line["device"]].append((write.done, parse(line["time"])))
                else:
                    self.acknowledged.setdefault(id_of(line), write.done)
        # By device and key, in order of time.
        self._versions: dict[str, dict[str, list[Json]]] = defaultdict(lambda: defaultdict(list))
        # By id: when it stopped being its key's live version.
        self._replaced: dict[str, int] = {}
        for name in sorted(self.sent, key=seq_of):
            line = next(iter(self.sent[name].values()))
            versions = self._versions[line["device"]][json.dumps([line["relation"], line["key"]])]
            if versions:
                self._replaced[id_of(versions[-1])] = _time(line)
            if line["op"] == "underive" and line["key"].get("dst") == LATE_PREFIX:
                self._replaced[name] = _time(line)  # No rack needed it, so it may be forgotten.
            versions.append(line)
        for read in sorted(self.reads, key=lambda read: read.done):
            for line in records_shown(read) + read.reply.get("records", []):
                self.shown.setdefault(id_of(line), read.done)

    def reads_of(self, path: str) -> list[Attempt]:
        return [read for read in self.reads if read.path == path]

    def versions(self, ledger: str, since: int, until: int) -> Iterator[Json]:
        """Each key's record at `since`, and its later ones. A ledger deletes nothing."""
        for lines in self._versions[ledger].values():
            first, end = (bisect.bisect(lines, at, key=_time) for at in (since, until))
            yield from lines[max(0, first - 1) : end]

    def is_past_retention(self, time: int, read: Attempt) -> bool:
        return self.run.retention is not None and time < read.done - self.run.retention

    def may_have_expired(self, record_id: str, read: Attempt) -> bool:
        """It was live at no time that is retained, and has had its stay on the nodes."""
        return record_id in self._replaced and self.is_past_retention(
            max(self._replaced[record_id], self._first_sent[record_id]), read
        )

    def next_kept(self, export: Attempt, seq: int, before: float = math.inf) -> int:
        """Skips the records that the export may leave out, and says that it does."""
        device, has_holes = export.params["device"], export.reply["incomplete"] == "expired"
        while has_holes and seq < before and self.may_have_expired(f"{device}/1/{seq}", export):
            seq += 1
        return seq

    def denials(self) -> Iterator[tuple[Attempt, str]]:
        """Each read that says that a record is not there, as opposed to "I cannot tell".

        Streams have no holes, so an export denies the id after its last. To say `expired` of a
        record that may have is no denial.
        """
        for read in self.reads:
            shown = [id_of(line) for line in records_shown(read)]
            if read.path == EXPORT:
                if is_whole(read.reply, self.run) and not read.reply["next"]:
                    device = read.params["device"]
                    first = seq_of(read.params.get("from", f"{device}/1/1"))
                    seq = self.next_kept(read, seq_of(shown[-1]) + 1 if shown else first)
                    yield read, f"{device}/1/{seq}"
                continue
            missing = read.reply.get("missing", [])
            unsure = {m["device"] for m in missing if m["reason"] in ("unreachable", "lagging")}
            expired = {m["device"] for m in missing if m["reason"] == "expired"}
            for wanted in cited(read).difference(shown):
                is_gone = device_of(wanted) in expired and self.may_have_expired(wanted, read)
                if device_of(wanted) not in unsure and not is_gone:
                    yield read, wanted


def cited(read: Attempt) -> set[str]:
    """The ids that an answer was asked for or refers to."""
    reply = read.reply
    ids = {cause for vertex in reply.get("vertices", []) for cause in vertex["causes"]}
    ids.update(reply.get("roots", []), reply.get("failing", []), reply.get("working", []))
    ids.update(cause["vertex"] for cause in reply.get("causes", []))
    return ids | ({read.params["id"]} if "id" in read.params else set())
