"""Each checker passes an honest record, and catches a doctored one."""

import copy
import json
import tempfile
import unittest
from collections.abc import Callable, Iterator
from pathlib import Path

from . import checkers, fabric, report, stalls
from .history import History
from .readers import EXPLAIN, EXPORT, STATUS, TUPLES, WHY
from .record import SECOND, Attempt, Fault, Json, id_of, stamp
from .writers import CONTESTED, RECORDS, progress

Checker = Callable[[History], Iterator[str]]
LEDGER = "check-ledger-0"


def line(seq: int, device: str = LEDGER, **fields: object) -> Json:
    identity = {"device": device, "incarnation": 1, "seq": seq, "time": stamp(seq)}
    return (
        identity
        | {"op": "insert", "relation": "r", "key": {"slot": 0}, "value": {}, "causes": []}
        | fields
    )


def vertex(record: Json) -> Json:
    return record | {"id": id_of(record)}


def write(second: float, lines: list[Json], status: int = 200, **reply: object) -> Attempt:
    at = int(second * SECOND)
    body = reply or {"acknowledged": len(lines) if status == 200 else 0}
    return Attempt("write", at, "a", RECORDS, {}, lines, at, at + 1000, status, body)


def read(second: float, path: str, params: dict[str, str], reply: Json) -> Attempt:
    at = int(second * SECOND)
    return Attempt("probe", at, "a", path, params, [], at, at + 1000, 200, copy.deepcopy(reply))


def export(second: float, device: str, lines: list[Json]) -> Attempt:
    page = {"lines": lines, "next": None, "incomplete": None}
    attempt = read(second, EXPORT, {"device": device}, page)
    attempt.purpose = "audit"
    return attempt


def explain(second: float, params: dict[str, str], *records: Json) -> Attempt:
    proof = {"roots": [id_of(records[-1])], "vertices": [*map(vertex, records)]}
    return read(second, EXPLAIN, params, {"complete": True, "missing": [], "lagging": []} | proof)


def omit(attempt: Attempt, reason: str) -> None:
    attempt.reply |= {"complete": False, "vertices": []}
    attempt.reply["missing"] = [{"device": LEDGER, "reason": reason}]


def why(second: float, cause: Json) -> Attempt:
    """About round 1, in which line 1 denies everything from 2.5 s to 3.5 s."""
    window = {"since": stamp(2 * SECOND), "until": stamp(4 * SECOND)}
    loss = {"symptom": "acl_deny", "at": [fabric.TOR_B], "share": 1.0}
    loss |= {"began": stamp(2_500_000), "ended": stamp(3_500_000)}
    answer = {"verdict": "cause", "complete": True, "missing": [], "window": window, "loss": loss}
    answer["causes"] = [{"file": "faults.conf", "line": 1, "vertex": id_of(cause)}]
    answer["vertices"] = [vertex(cause)]
    return read(second, WHY, {"dst": fabric.DESTINATION} | window, answer)


class CheckersTest(unittest.TestCase):
    def setUp(self) -> None:
        first, second = line(1), line(2, causes=[f"{LEDGER}/1/1"])
        won, lost = line(1, CONTESTED, value={"by": "left"}), line(1, CONTESTED, value={"by": "b"})
        entry = {"device": LEDGER, "complete_through": stamp(SECOND), "lagging": True}
        self.write = write(1, [first, second, progress(LEDGER, 3)])
        self.unknown = write(2, [line(3)], status=0)
        self.won = write(3, [won])
        self.lost = write(4, [lost], 422, acknowledged=0, refusal={"line": 1, "bad": True})
        self.by_id = explain(10, {"id": id_of(second)}, first, second)
        self.by_key = explain(11, {"device": LEDGER, "key": json.dumps({"slot": 0})}, first, second)
        self.status = read(12, STATUS, {}, {"devices": [entry], "complete": True})
        self.last_status = read(19, STATUS, {}, self.status.reply)
        self.last_status.purpose = "audit"
        self.by_time = explain(15, self.by_key.params | {"at": stamp(1)}, first)
        window = {"since": stamp(2), "until": stamp(2)}
        listing = {"complete": True, "missing": [], "window": window, "records": [vertex(second)]}
        self.listing = read(16, TUPLES, {"device": LEDGER, "until": stamp(2)}, listing)
        self.why, self.again = why(13, first), why(14, first)
        self.audit = export(20, LEDGER, [first, second, progress(LEDGER, 3)])
        self.claims = export(21, CONTESTED, [won])
        self.attempts = [value for value in vars(self).values() if isinstance(value, Attempt)]

    def failing(self) -> list[Checker]:
        history = History(sorted(self.attempts, key=lambda attempt: attempt.sent), ["a"], 0)
        return [checker for checker in checkers.CHECKERS if list(checker(history))]

    def assert_caught_by(self, checker: Checker) -> None:
        self.assertIn(checker, self.failing())

    def test_an_honest_record_passes(self) -> None:
        self.assertEqual(self.failing(), [])

    def test_a_write_with_no_reply_may_be_saved(self) -> None:
        self.audit.reply["lines"].append(line(3))
        self.assertEqual(self.failing(), [])

    def test_a_node_may_say_that_it_cannot_tell(self) -> None:
        omit(self.by_id, "unreachable")
        self.assertEqual(self.failing(), [])

    def test_an_acknowledged_record_is_lost(self) -> None:
        del self.audit.reply["lines"][1:]
        self.assert_caught_by(checkers.durable)

    def test_a_node_never_recovers(self) -> None:
        self.audit.reply["incomplete"] = "unreachable"
        self.assert_caught_by(checkers.durable)

    def test_a_missing_ancestor_is_passed_off_as_complete(self) -> None:
        del self.by_id.reply["vertices"][0]
        self.assert_caught_by(checkers.closed)

    def test_an_incomplete_answer_names_nobody(self) -> None:
        self.by_id.reply["complete"] = False
        self.assert_caught_by(checkers.closed)

    def test_an_old_record_is_said_to_be_in_flight(self) -> None:
        omit(self.by_id, "in_flight")
        self.assert_caught_by(checkers.fresh)

    def test_a_replaced_version_is_shown_as_current(self) -> None:
        self.by_key.reply = explain(11, {}, line(1)).reply
        self.assert_caught_by(checkers.fresh)

    def test_a_silent_device_is_not_lagging(self) -> None:
        self.status.reply["devices"][0]["lagging"] = False
        self.assert_caught_by(checkers.fresh)

    def test_a_device_is_left_out_of_the_status(self) -> None:
        self.status.reply["devices"] = []
        self.assert_caught_by(checkers.fresh)

    def test_a_status_may_say_that_its_list_is_partial(self) -> None:
        self.status.reply |= {"devices": [], "complete": False}
        self.assertEqual(self.failing(), [])

    def test_a_status_stays_partial_after_the_faults(self) -> None:
        self.last_status.reply["complete"] = False
        self.assertEqual(self.failing(), [checkers.fresh])

    def test_a_listing_is_cut_short(self) -> None:
        self.listing.params["until"] = stamp(6 * SECOND)
        self.assertEqual(self.failing(), [checkers.fresh])

    def test_a_listing_keeps_a_replaced_version(self) -> None:
        self.listing.reply["records"] = [vertex(line(1))]
        self.assertEqual(self.failing(), [checkers.right_answers])

    def test_a_past_moment_gets_another_version(self) -> None:
        self.by_time.params["at"] = stamp(2)
        self.assertEqual(self.failing(), [checkers.right_answers])

    def test_an_answer_that_needs_a_silent_switch_is_complete(self) -> None:
        self.why.params["dst"] = fabric.MUTE_RACK
        self.assert_caught_by(checkers.fresh)

    def test_a_success_saves_only_some_lines(self) -> None:
        self.write.reply["acknowledged"] = 1
        self.assert_caught_by(checkers.no_silent_loss)

    def test_an_export_has_a_hole(self) -> None:
        del self.audit.reply["lines"][0]
        self.assert_caught_by(checkers.no_silent_loss)

    def test_a_mark_is_believed_without_its_records(self) -> None:
        del self.audit.reply["lines"][1]
        self.assert_caught_by(checkers.no_silent_loss)

    def test_the_same_window_gets_another_proof(self) -> None:
        self.again.reply["vertices"].append(vertex(self.won.lines[0]))
        self.assertEqual(self.failing(), [checkers.deterministic])

    def test_an_innocent_line_is_blamed(self) -> None:
        self.why.reply["causes"][0]["file"] = "decoys.conf"
        self.assert_caught_by(checkers.right_answers)

    def test_a_fault_is_missed(self) -> None:
        self.why.reply |= {"verdict": "no_fault", "causes": [], "loss": None}
        self.assert_caught_by(checkers.right_answers)

    def test_a_record_is_shown_and_then_gone(self) -> None:
        self.attempts.append(explain(5, {}, line(3)))
        self.assertEqual(self.failing(), [checkers.once_shown])

    def test_both_rivals_are_acknowledged(self) -> None:
        self.lost.status, self.lost.reply = 200, {"acknowledged": 1}
        self.assertEqual(self.failing(), [checkers.never_overwritten])

    def test_a_refused_record_appears(self) -> None:
        self.won.status, self.won.reply = 0, {}
        self.claims.reply["lines"] = self.lost.lines
        self.assertEqual(self.failing(), [checkers.never_overwritten])

    def test_a_record_comes_back_changed(self) -> None:
        self.audit.reply["lines"][0]["value"] = {"rot": 1}
        self.assertEqual(self.failing(), [checkers.never_overwritten])


class StallsTest(unittest.TestCase):
    def violations(self, attempts: list[Attempt], nodes: list[str]) -> list[str]:
        rows = stalls.measure(attempts, [Fault("kill", nodes, 0, 9 * SECOND)])
        return list(stalls.violations(rows))

    def test_a_wait_runs_on_through_failed_tries(self) -> None:
        tries = [write(1, [line(1)], 503), write(1.6, [line(1)], 503), write(2.2, [line(1)])]
        self.assertEqual(self.violations(tries, ["a"]), ["kill a: a write waited 1201 ms"])
        self.assertEqual(self.violations(tries[1:], ["a"]), [])
        self.assertEqual(self.violations(tries, ["a", "b"]), [])

    def test_a_needless_incomplete_is_a_failure(self) -> None:
        question = why(1, line(1))
        question.purpose = "question"
        self.assertEqual(self.violations([question], ["a"]), [])
        omit(question, "unreachable")
        self.assertEqual(len(self.violations([question], ["a"])), 1)

    def test_only_a_faulty_node_or_a_wider_fault_excuses_a_partial_status(self) -> None:
        status = read(1, STATUS, {}, {"complete": False})
        self.assertEqual(len(self.violations([status], ["b"])), 1)
        self.assertEqual(self.violations([status], ["a"]), [])
        self.assertEqual(self.violations([status], ["b", "c"]), [])


class LoadTest(unittest.TestCase):
    UNREAD = "durable: the acknowledged record d/1/1 cannot be read: no node answered (a: refused)"

    def violations(self, said: list[str], undisturbed: bool = True, outage: bool = True) -> int:
        rates = {"changes_per_s": 1, "packets_per_s": 1}
        with tempfile.TemporaryDirectory() as folder:
            path = Path(folder, "load.json")
            path.write_text(json.dumps(rates | {"questions": {"wrong": 0}, "violations": said}))
            return len(list(report.load_violations(path, undisturbed, outage)))

    def test_an_outage_excuses_only_the_reads_during_the_run(self) -> None:
        self.assertEqual(self.violations([self.UNREAD]), 0)
        self.assertEqual(self.violations([self.UNREAD], outage=False), 1)
        self.assertEqual(self.violations([self.UNREAD + " on a", "durable: and 3 more"]), 2)

    def test_a_run_whose_faults_outlast_its_load_does_not_pass(self) -> None:
        self.assertEqual(self.violations([], undisturbed=False), 1)
