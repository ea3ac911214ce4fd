"""Checkers of what is written and read back: replies to writes, exports and status."""

from collections.abc import Iterator

from ..record import SECOND, Json, iso, micros
from ..truth.script import Entry, slot
from .history import Check, Highest, History, check, line_id, reply


def check_status_code(history: History, call: Json) -> Iterator[Check]:
    """Every request of the clients is sound. Status 0 is no reply."""
    allowed = [0, 200, 503, 422] if call["route"] == "records" else [0, 200, 503]
    if call["route"] == "export" and not history.saved[call["query"]["device"]].before(
        call["began"]
    ):
        allowed += [400]  # no such device yet
    yield check(
        "P71",
        f"{call['route']} is answered or turned away",
        call["status"] not in allowed and f"{call['status']} {call['text'][:200]}",
    )


def check_write(history: History, call: Json) -> Iterator[Check]:
    if call["status"] == 200:
        count, lines = reply(call)["acknowledged"], call.get("lines", 1)
        yield check("P14", "a success counts every line", count != lines and f"{count} of {lines}")
    if call.get("flood") and call["status"]:
        known = call["status"] in (200, 422, 503)
        yield check("P15", "a flood is taken or refused", not known and call["text"][:200])
    refusal = call["status"] == 422 and reply(call).get("refusal") or {}
    bad = bool(refusal and refusal["bad"])
    if "rival" in call:
        seq, side = call["rival"]
        both = len(history.winners[seq] | ({side} if call["status"] == 200 else set())) > 1
        yield check(
            "P6", "one content is acknowledged for an id", both and f"both, for rival/1/{seq}"
        )
        yield check(
            "P6",
            "a content refused as bad is not saved",
            bad and side in history.winners[seq] and refusal["reason"],
        )
    elif call["status"] in (200, 422):
        faults = history.faults_in(call["began"], call["ended"])
        promises = ["P16", *(["P33"] if any(f["keeps"] == "P33" for f in faults) else [])]
        saved = history.saved
        if any(
            first < saved[d].before(call["began"])
            for d, (first, _, _) in call.get("parts", {}).items()
        ):
            promises.append("P4")
        yield check(promises, "a sound line is not called bad", bad and refusal["reason"])


def same_content(entry: Entry, line: Json) -> bool:
    fields = [name for name in entry.line if name not in ("time", "value")]
    values = entry.line["op"] == "gap" or line.get("value", {}) == entry.line.get("value", {})
    return (
        values
        and micros(line["time"]) == entry.t
        and all(line.get(f) == entry.line[f] for f in fields)
    )


def check_rival_export(history: History, call: Json, page: Json) -> Iterator[Check]:
    lines = [line for line in page["lines"] if "seq" in line]
    for line in lines:
        seq, side = line["seq"], line["value"]["side"]
        wrong = side in history.losers[seq] or history.winners[seq] - {side}
        yield check(
            "P6", "the acknowledged content is shown", wrong and f"rival/1/{seq} shows side {side}"
        )
    holes = [line["seq"] for line in lines] != list(range(1, len(lines) + 1))
    yield check("P14", "a stream has no holes", holes and "the rivals' has")
    if page["next"] is None and page["incomplete"] is None:
        saved = history.saved["rival"].before(call.get("as_of") or call["began"])
        last = lines[-1]["seq"] if lines else 0
        yield check(
            history.durability(call),
            "a whole export has all",
            last < saved and f"rival: {last} of {saved}",
        )
        shown = 0 if "as_of" in call else history.shown["rival"].before(call["began"])
        problem = last < shown and f"rival: {last} of {shown}"
        yield check("P5", "a whole export has all that was shown", problem)


def read_page(history: History, call: Json) -> tuple[list[Entry], int, str | None, str | None]:
    """Holds a page to its device's script.

    Returns the entries that it leaves out, and any wrong line or mark.
    """
    page, device, script = reply(call), call["query"]["device"], history.script
    stream = script.streams[device]
    theirs = device == "inventory" and history.settings["simulator"]  # its later incarnations
    lines = [line for line in page["lines"] if not theirs or line["incarnation"] == 1]
    start = script.entries.get(call["query"].get("from"))
    if "from" in call["query"] and not start:
        return [], len(stream), None, None
    position, skipped = start.index if start else 0, []
    altered = false_mark = None
    for line in lines:
        if line["op"] == "progress":
            behind = stream[position : script.count_through(device, micros(line["time"]))]
            if page["incomplete"] is None and any(
                e.line["incarnation"] == line["incarnation"] for e in behind
            ):
                false_mark = f"{device}'s mark {line['time']} passes {behind[0].id}"
            continue
        entry = script.entries.get(line_id(line))
        if not entry or not same_content(entry, line) or entry.index < position:
            altered = f"{line}, for {entry and entry.line}"
            continue
        skipped += stream[position : entry.index]
        position = entry.index + 1
    if following := script.entries.get(page["next"]):
        skipped += stream[position : following.index]
    return skipped, position, altered, false_mark


def is_whole(page: Json) -> bool:
    """Whether the page says that nothing follows it, but for what has expired."""
    return page["next"] is None and page["incomplete"] in (None, "expired")


def lost_tail(
    history: History, call: Json, position: int, highest: dict[str, Highest]
) -> list[str]:
    """The entries after a whole export's last that had been acknowledged, or shown, and are too
    young to expire."""
    device = call["query"]["device"]
    tail = history.script.streams[device][
        position : highest[device].before(call.get("as_of") or call["began"])
    ]
    return [
        entry.id
        for entry in tail
        if not history.may_be_gone(call, entry) or must_stay(history, call, entry)
    ]


def must_stay(history: History, call: Json, entry: Entry) -> bool:
    """storage.md's old changes that stay, as far as a device's own script can tell."""
    line, script = entry.line, history.script
    if line["op"] == "gap" or "source" in line:
        return True
    stream = script.streams[line["device"]]
    if (
        "key" not in line
        or stream[script.count_through(line["device"], call["ended"]) - 1].line["incarnation"]
        != line["incarnation"]
    ):
        return False
    forgettable = line["op"] == "underive" and line["key"].get("dst") == history.fabric.nowhere
    return (
        not forgettable
        and script.version_at(line["device"], slot(line["relation"], line["key"]), call["ended"])
        is entry
    )


def check_export(history: History, call: Json) -> Iterator[Check]:
    page, device = reply(call), call["query"]["device"]
    if device == "rival":
        yield from check_rival_export(history, call, page)
        return
    skipped, position, altered, false_mark = read_page(history, call)
    yield check("P6", "an export shows what was sent, once", altered)
    yield check("P14", "no mark passes a missing record", false_mark)
    if history.age:
        unsaid = skipped and page["incomplete"] is None
        yield check(
            "P36", "an export says that records expired", unsaid and f"{skipped[0].id} is left out"
        )
        young = [entry.id for entry in skipped if not history.may_be_gone(call, entry)]
        yield check("P35", "nothing young expires", young and f"{young[:3]} are left out")
        kept = [entry.id for entry in skipped if must_stay(history, call, entry)]
        yield check(
            "P35",
            "last versions, lines, deploys and gaps stay",
            kept and f"{kept[:3]} are left out",
        )
    else:
        yield check("P14", "a stream has no holes", skipped and f"{skipped[0].id} is left out")
        yield check(
            "P35",
            "nothing is called expired before its age",
            page["incomplete"] == "expired" and device,
        )
    if is_whole(page):
        lost = lost_tail(history, call, position, history.saved)
        yield check(
            history.durability(call),
            "a whole export has all",
            lost and f"{len(lost)} from {lost[0]} on",
        )
        if "as_of" not in call:
            lost = lost_tail(history, call, position, history.shown)
            yield check(
                "P5",
                "a whole export has all that was shown",
                lost and f"{len(lost)} from {lost[0]} on",
            )


def missing_records(history: History) -> set[str]:
    """The ids of acknowledged entries that some export should have had, and had not."""
    missing = set()
    for call in history.calls:
        if (
            call["route"] == "export"
            and call["status"] == 200
            and call["query"]["device"] != "rival"
        ):
            skipped, position, _, _ = read_page(history, call)
            missing |= {
                e.id
                for e in skipped
                if not history.may_be_gone(call, e) or must_stay(history, call, e)
            }
            missing.update(
                lost_tail(history, call, position, history.saved) if is_whole(reply(call)) else []
            )
    return missing


def check_status(history: History, call: Json) -> Iterator[Check]:
    status = reply(call)
    listed, t = {device["device"]: device for device in status["devices"]}, micros(status["time"])
    if history.keeps_time(call) and any(f["keeps"] == "P33" for f in history.faults):
        off = max(call["began"] - t, t - call["ended"])
        yield check(
            "P33",
            "one false clock does not move cluster time",
            off > 3 * SECOND and f"off by {off / SECOND:.1f} s",
        )
    if (
        history.age
        and history.timed
        and status["complete"]
        and call["began"] > history.settings["start"] + 3 * history.age
    ):
        floor = micros(status["retention"]["changes"])
        yield check(
            "P36",
            "status says how far back changes go",
            not (floor and floor <= t - history.age) and str(status["retention"]),
        )
    if "as_of" in call:
        return
    for name in history.script.streams.keys() - (
        {"inventory"} if history.settings["simulator"] else set()
    ):
        device, earlier = listed.get(name), call["began"] - 5 * SECOND
        if status["complete"] and history.saved[name].before(earlier):
            yield check(
                "P12", "a complete status lists every device", not device and f"{name} is left out"
            )
        if device:
            through = micros(device["complete_through"]) or 0
            sent = history.sent[name].before(call["ended"])
            yield check(
                "P14",
                "no mark is invented",
                through > sent and f"{name}: {iso(through)}, but {iso(sent)} was sent",
            )
            silent = not device["lagging"] and sent < min(t, call["began"]) - 3.5 * SECOND
            yield check(
                "P12",
                "a silent device is lagging",
                silent and f"{name}, silent since {iso(sent)}, at {status['time']}",
            )
            behind = not device["lagging"] and through < earlier
            if history.marked[name].before(earlier):
                problem = behind and f"{name}, through {iso(through)}, at {status['time']}"
                yield check("P12", "a device that is 5 s behind is lagging", problem)
            stale = not device["lagging"] and through < history.marked[name].before(earlier)
            yield check("P11", "status is fresh", stale and f"{name}: {iso(through)}")
