"""Checkers of `why` and the lists, against the fabric's known faults."""

from collections.abc import Iterator

from ..clients.askers import SIMULATED_PAIR
from ..record import SECOND, Json, iso, micros
from ..truth import fabric
from ..truth.fabric import Episode
from ..truth.timetable import CONTROLLER
from .graphs import check_listing
from .history import Check, History, check, differences, reasons, reply, subject, window

REPEATED = {
    "why": ("verdict", "causes", "vertices"),
    "packets": ("packets",),
    "traffic": ("spans",),
}


def pair_of(call: Json) -> tuple[int, int]:
    return int(call["query"]["src"]), int(call["query"]["dst"])


def check_repeat(history: History, call: Json) -> Iterator[Check]:
    answer = reply(call)
    if "as_of" in call and not (history.age and "expired" in reasons(answer)):
        yield check(
            "P41",
            "a restored answer is complete",
            not answer["complete"] and str(answer["missing"]),
        )
    if call.get("audit"):
        problem = not answer["complete"] and str(answer["missing"])
        yield check(
            history.durability(call), f"{call['route']} that were once whole still are", problem
        )
    stated = history.first_answers.get(subject(call, as_asked=True))
    known = call["route"] == "why" and pair_of(call) in history.fabric.pairs
    if known and answer["complete"] and stated and stated["ended"] < call["began"]:
        moved = subject(call) != subject(stated)
        yield check("P20", "a stated window stays as it is", moved and answer["window"])
    first = answer["complete"] and history.first_answers.get(subject(call))
    if first and first["began"] != call["began"]:
        earlier = reply(first)
        changed = [field for field in REPEATED[call["route"]] if earlier[field] != answer[field]]
        promise = "P41" if "as_of" in call else "P20" if call["route"] == "why" else "P54"
        whose = (
            "the simulator's" if call["query"]["dst"] == SIMULATED_PAIR["dst"] else "the fabric's"
        )
        problem = f"{changed} differ from {first['node']}'s at {iso(first['began'])}"
        yield check(
            promise, f"a repeat of {whose} {call['route']} is the same", changed and problem
        )


def circumstance(
    history: History, call: Json, pair: tuple[int, int], since: int, until: int, otherwise: str
) -> tuple[str, str]:
    """The promise that a wrong answer about this pair breaks, and the words for it."""
    if any(pair in e.pairs and e.repair <= until < e.ended for e in history.fabric.episodes):
        return "P22", "during a repair"
    for rack in pair:
        if restart := history.script.restart_in(fabric.tor(rack), since - 5 * SECOND, until):
            return "P23", "after a restart " + (
                "with" if restart.gap_line else "without"
            ) + " a gap line"
    if history.may_have_expired(call, since):
        return "P34", "near retention's floor"
    return (
        ("P22", "of a slow rollout")
        if pair[1] == history.fabric.slow[1]
        else (otherwise, "of a prompt rollout")
    )


def wrong_verdict(episode: Episode | None, answer: Json) -> object:
    expected = ("cause", [episode.cause.id]) if episode else ("no_fault", [])
    got = answer["verdict"], [cause["vertex"] for cause in answer["causes"]]
    if episode and got == expected:
        cause, source = answer["causes"][0], episode.cause.line["source"]
        return any(cause.get(field) != source[field] for field in ("file", "line")) and cause
    return (
        got != expected
        and f"expected {expected}, got {got} {[c['kind'] for c in answer['causes']]}"
    )


def wrong_loss(episode: Episode, loss: Json, until: int, hidden: object) -> object:
    """`began` may be null only if a gap or retention hides it."""
    expected: Json = {
        "symptom": episode.symptom,
        "began": None if hidden and loss["began"] is None else episode.began,
    }
    expected["ended"] = episode.ended if episode.ended <= until else None
    got = {
        "symptom": loss["symptom"],
        "began": micros(loss["began"]) or None,
        "ended": micros(loss["ended"]) or None,
    }
    if not set(episode.broke) & set(fabric.SPINES):
        expected["share"], got["share"] = episode.share, loss["share"]
    if not loss["at"] or not set(loss["at"]) <= set(episode.broke):
        return f"at {loss['at']}, not {list(episode.broke)}"
    return got != expected and f"expected {expected}, got {got}"


def check_why(history: History, call: Json) -> Iterator[Check]:
    answer, pair, script = reply(call), pair_of(call), history.script
    if pair not in history.fabric.pairs:
        return
    since, until = window(answer)
    episode = next(
        (e for e in reversed(history.fabric.spells(since, until)) if pair in e.pairs), None
    )
    back = history.fabric.looks_back.get(pair)
    # The known issue W510 would fail a quick trial by chance. A full one reports it.
    known = (
        "in_flight" in reasons(answer)
        and not history.timed
        and all(
            lack["device"] == CONTROLLER
            for lack in answer["missing"]
            if lack["reason"] == "expired"
        )
    )
    if (
        history.age
        and back is not None
        and not known
        and not history.may_have_expired(call, since - back)
    ):
        yield check(
            "P35",
            "an old line still explains a young window",
            "expired" in reasons(answer) and str(answer["missing"]),
        )
    if not answer["complete"]:
        return
    promise, words = circumstance(history, call, pair, since, until, "P21")
    problem = wrong_verdict(episode, answer)
    yield check(promise, f"why has the true cause {words}", problem)
    if not episode:
        yield check(promise, f"why has no loss without a fault {words}", answer["loss"])
    elif episode.repair_id:
        repair = {"vertex": episode.repair_id, "applied": episode.ended <= until}
        wrong = answer["context"].get("repair") != (repair if episode.repair <= until else None)
        yield check(promise, f"why has the true repair {words}", wrong and answer["context"])
    if episode and episode.symptom and not problem:
        first = min(since, episode.began)
        promise, words = circumstance(history, call, pair, first, until, "P21")
        restarts = (script.restart_in(fabric.tor(r), first - 5 * SECOND, until) for r in pair)
        hidden = any(restarts) or history.may_have_expired(call, first)
        yield check(
            promise,
            f"why has the true loss {words}",
            wrong_loss(episode, answer["loss"], until, hidden),
        )
        if promise == "P21":
            compared = answer["working"] and answer["paths"]["part_at"]
            yield check(
                "P83",
                "why shows a working flow, and where the two part",
                not compared and str(answer["paths"])[:300],
            )
    for switch in {fabric.tor(pair[0])} | {fabric.tor(pair[1])} & script.last_marks.keys():
        sent = history.sent[switch].before(call["ended"])
        problem = until > sent and f"{switch} was heard through {iso(sent)}"
        yield check("P13", "why ends where a needed switch's word does", problem)
    gaps = [rack for rack in pair if script.restart_in(fabric.tor(rack), since, until)]
    if pair in fabric.RESTARTS:
        yield check(
            "P23",
            "no_fault is not said of a gap",
            gaps and answer["verdict"] == "no_fault" and f"rack {gaps}",
        )
    asked = micros(call["query"].get("until")) or call["began"]
    fresh = min(
        history.marked[d].before(call["began"] - 5 * SECOND) for d in history.fabric.needs(pair)
    )
    missed = [
        e
        for e in history.fabric.spells(until, min(asked, fresh - history.fabric.settling))
        if pair in e.pairs and e.began > until
    ]
    lagging = {device["device"] for device in answer["lagging"]}
    late = (
        missed
        and until < min(asked, fresh - history.fabric.settling)
        and not lagging & {fabric.REPO, fabric.APP, *missed[0].broke}
    )
    yield check(
        "P11",
        "why's window takes in a saved fault",
        late and f"it ends at {iso(until)}, before {missed[0].cause.id} took effect",
    )


def check_changes(history: History, call: Json) -> Iterator[Check]:
    assert isinstance(history.fabric, fabric.Fabric)
    answer = reply(call)
    if answer["complete"]:
        since, until = window(answer)
        promise = history.unless_expired(call, since, "P51")
        yield from check_listing(
            promise,
            "changes lists the window's",
            history.fabric.changes(since, until),
            answer,
            call["query"],
        )


def check_pairs(history: History, call: Json) -> Iterator[Check]:
    answer, query, route = reply(call), call["query"], call["route"]
    named = {missing["device"] for missing in answer["missing"]}
    if not (named <= set(map(fabric.tor, fabric.RACKS)) and reasons(answer) <= {"gap", "lagging"}):
        return
    since, until = window(answer)
    spells = [
        e for e in history.fabric.spells(since, until) if query.get("change") in (None, e.cause.id)
    ]
    expected = {pair for episode in spells for pair in episode.pairs}
    got = {(pair["racks"]["src"], pair["racks"]["dst"]) for pair in answer["pairs"]}
    wrong = got - expected if answer["truncated"] else got ^ expected
    wrong = {
        pair for pair in wrong if not named & set(map(fabric.tor, pair))
    }  # the rest must be right
    promise, words = "P52" if route == "losses" else "P53", ""
    short = answer["truncated"] and len(got) < int(query.get("limit", 100))
    yield check(promise, f"a truncated {route} is full", short and f"{len(got)} pairs")
    promises = {promise}
    if wrong:
        other, words = circumstance(history, call, min(wrong), since, until, promise)
        promises.add(other)
    yield check(
        sorted(promises),
        f"{route} lists the true pairs {words}".strip(),
        wrong and differences(map(str, expected & wrong), map(str, got & wrong)),
    )
