"""Shows that the checkers bite: real events that passed are doctored, and must then break a
promise."""

import copy
import json
from collections.abc import Callable

from ..record import SECOND, Json, iso, micros
from .history import History
from .judge import checks_of, judged

Doctor = Callable[[Json, Json], object]  # alters an event or its reply, and says whether it could


def records(page: Json) -> list[Json]:
    return [line for line in page["lines"] if "seq" in line and line["device"] != "rival"]


def lose_the_tail(call: Json, page: Json) -> object:
    if len(records(page)) > 60 and page["next"] is None and page["incomplete"] is None:
        return page.update(lines=records(page)[:1]) or True
    return False


def make_a_hole(call: Json, page: Json) -> object:
    if len(records(page)) > 5 and page["incomplete"] is None:
        return page["lines"].remove(records(page)[2]) or True
    return False


def alter_a_value(call: Json, page: Json) -> object:
    return records(page) and (records(page)[0].update(value={"n": -1}) or True)


def swap_the_rival(call: Json, page: Json) -> object:
    if call["query"]["device"] == "rival" and len(page["lines"]) > 5:
        page["lines"][-3]["value"]["side"] ^= 1
        return True
    return False


def drop_an_ancestor(call: Json, answer: Json) -> object:
    if answer["complete"] and len(answer["vertices"]) > 1:
        return answer["vertices"].pop(0)
    return False


def claim_completeness(call: Json, answer: Json) -> object:
    return not answer["complete"] and (answer.update(complete=True) or True)


def hide_the_missing(call: Json, answer: Json) -> object:
    lagging = any(m["reason"] == "lagging" for m in answer["missing"])
    return (
        lagging and "until" in call["query"] and (answer.update(complete=True, missing=[]) or True)
    )


def deny_a_record(call: Json, answer: Json) -> object:
    if (
        "id" in call["query"]
        and answer["vertices"]
        and micros(answer["vertices"][-1]["time"]) < call["began"] - 15 * SECOND
    ):
        device = call["query"]["id"].split("/")[0]
        return (
            answer.update(
                complete=False, vertices=[], missing=[{"device": device, "reason": "lost"}]
            )
            or True
        )
    return False


def blame_another(call: Json, answer: Json) -> object:
    return (
        answer["complete"]
        and answer["causes"]
        and (answer["causes"][0].update(vertex="k-repo/1/1") or True)
    )


def move_the_start(call: Json, answer: Json) -> object:
    if answer["complete"] and answer["loss"] and answer["loss"]["began"]:
        return answer["loss"].update(began=iso(micros(answer["loss"]["began"]) - 2)) or True
    return False


def forget_the_start(call: Json, answer: Json) -> object:
    return (
        answer["complete"]
        and answer["loss"]
        and answer["loss"]["began"]
        and (answer["loss"].update(began=None) or True)
    )


def halve_the_share(call: Json, answer: Json) -> object:
    return (
        answer["complete"]
        and answer["loss"]
        and (answer["loss"].update(share=answer["loss"]["share"] / 2) or True)
    )


def drop_the_working_flow(call: Json, answer: Json) -> object:
    return answer["complete"] and answer["working"] and (answer.update(working=[]) or True)


def narrow_the_window(call: Json, answer: Json) -> object:
    return answer["complete"] and (answer["window"].update(since=answer["window"]["until"]) or True)


def alter_a_listing(call: Json, answer: Json) -> object:
    return (
        answer["complete"]
        and answer["records"]
        and (answer["records"][0].update(value={"n": -1}) or True)
    )


def lose_the_young_tail(call: Json, page: Json) -> object:
    if len(records(page)) > 60 and page["next"] is None and page["incomplete"] == "expired":
        return page.update(lines=records(page)[:-50]) or True
    return False


def sweep_a_last_version(call: Json, page: Json) -> object:
    if call["query"] == {"device": "k-tor-1"} and page["incomplete"] == "expired":
        return (
            page["lines"].remove(
                next(line for line in records(page) if line.get("relation") == "route")
            )
            or True
        )
    return False


def let_it_expire(call: Json, answer: Json) -> object:
    missing = [{"device": "tor-30", "reason": "expired"}]
    return (
        call.get("audit")
        and answer["complete"]
        and (answer.update(complete=False, missing=missing) or True)
    )


def give_500(call: Json, _: object) -> object:
    return call.update(status=500) or True


def reorder(call: Json, answer: Json) -> object:
    return (
        answer["complete"]
        and len(answer["vertices"]) > 1
        and (answer["vertices"].reverse() or True)
    )


def drop_last(field: str) -> Doctor:
    def doctor(call: Json, answer: Json) -> object:
        if answer["complete"] or field == "pairs":
            return not answer.get("truncated") and answer[field] and answer[field].pop(0)
        return False

    doctor.__name__ = f"drop_one_of_{field}"
    return doctor


def omit_a_device(call: Json, status: Json) -> object:
    return status["complete"] and (
        status.update(devices=[d for d in status["devices"] if d["device"] != "k-app"]) or True
    )


def hide_the_lag(call: Json, status: Json) -> object:
    return [
        device.update(lagging=False)
        for device in status["devices"]
        if device["device"] == "ledger-3" and device["lagging"]
    ]


def count_too_few(call: Json, answer: Json) -> object:
    return answer.update(acknowledged=answer["acknowledged"] - 1) or True


def call_it_bad(call: Json, answer: Json) -> object:
    call["status"] = 422
    return answer.update(refusal={"line": 1, "reason": "doctored", "bad": True}) or True


def delay(event: Json, _: object) -> object:
    event["began"] -= 6 * SECOND
    return True


def fail(event: Json, _: object) -> object:
    return event.update(failure="doctored") or True


def answer_wrongly(event: Json, _: object) -> object:
    return event["report"] and (event["report"]["questions"].update(wrong=1) or True)


DOCTORS: list[tuple[str, Doctor, str]] = [
    ("export", lose_the_tail, "P1 P2 P3 P5 P15 P17 P37 P39 P40 P57 P74"),
    ("export", make_a_hole, "P14 P35 P36"),
    ("export", alter_a_value, "P6"),
    ("export", swap_the_rival, "P6"),
    ("why", drop_an_ancestor, "P8"),
    ("explain", drop_an_ancestor, "P8 P10"),
    ("explain", claim_completeness, "P9"),
    ("explain", deny_a_record, "P5 P11"),
    ("why", hide_the_missing, "P13"),
    ("why", blame_another, "P21 P22 P23 P34"),
    ("why", move_the_start, "P21"),
    ("why", forget_the_start, "P21"),
    ("why", halve_the_share, "P21"),
    ("why", drop_the_working_flow, "P83"),
    ("why", narrow_the_window, "P72"),
    ("why", give_500, "P71"),
    ("tuples", alter_a_listing, "P6"),
    ("export", lose_the_young_tail, "P1"),
    ("export", sweep_a_last_version, "P35"),
    ("why", reorder, "P20 P41"),
    ("tuples", drop_last("records"), "P34 P50"),
    ("changes", drop_last("records"), "P51"),
    ("losses", drop_last("pairs"), "P52"),
    ("impact", drop_last("pairs"), "P53"),
    ("traffic", drop_last("spans"), "P54"),
    ("packets", let_it_expire, "P1"),
    ("status", omit_a_device, "P12"),
    ("status", hide_the_lag, "P12"),
    ("records", count_too_few, "P14"),
    ("records", call_it_bad, "P4 P16 P33"),
    ("wait", delay, "P29 P30 P32 P37 P45 P74 P81"),
    ("wait", fail, "P28"),
    ("duel", delay, "P7"),
    ("simulator", answer_wrongly, "P24"),
]


def broken_by(history: History, event: Json) -> set[str]:
    return {
        promise
        for result in checks_of(history, event)
        if result.problem
        for promise in result.promises
    }


def doctor_all(history: History) -> dict[str, bool]:
    """Maps each doctoring and promise to whether this record shows that it is caught."""
    caught: dict[str, bool] = {}
    for kind, doctor, promises in DOCTORS:
        fitting = [
            e
            for e in judged(history)
            if e.get("route", e["event"]) == kind and e.get("status", 200) == 200
        ]
        wanted, seen = set(promises.split()), set[str]()
        for event in fitting[:: -max(1, len(fitting) // 400)]:
            doctored = copy.deepcopy(event)
            answer = json.loads(event.get("text", "null"))
            if not wanted <= seen and doctor(doctored, answer):
                doctored["text"] = json.dumps(answer)
                seen |= broken_by(history, doctored) - broken_by(history, event)
        caught |= {f"{promise}: {kind}, {doctor.__name__}": promise in seen for promise in wanted}
    return caught
