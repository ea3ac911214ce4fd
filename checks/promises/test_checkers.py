"""Each checker passes an honest record, and catches a doctored one."""

import json
import unittest
from collections.abc import Callable, Iterator

from . import checkers, fabric, stalls
from .history import History
from .readers import STATUS, TUPLES
from .record import SECOND, Attempt, Fault, Json, Run, id_of, stamp
from .samples import LEDGER, explain, export, line, omit, read, vertex, why, write
from .truth import right_answers
from .writers import CONTESTED, progress

Checker = Callable[[History], Iterator[str]]


class CheckersTest(unittest.TestCase):
    def setUp(self) -> None:
        first, second = line(1), line(2, causes=[f"{LEDGER}/1/1"])
        won, lost = line(1, CONTESTED, value={"by": "left"}), line(1, CONTESTED, value={"by": "b"})
        entry = {"device": LEDGER, "complete_through": stamp(SECOND), "lagging": True}
        self.write = write(1, [first, second, progress(LEDGER, 3, 2)])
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
        self.audit = export(20, LEDGER, [first, second, progress(LEDGER, 3, 2)])
        self.claims = export(21, CONTESTED, [won])
        self.attempts = [value for value in vars(self).values() if isinstance(value, Attempt)]

    def failing(self) -> list[Checker]:
        history = History(sorted(self.attempts, key=lambda attempt: attempt.sent), Run(["a"], 0))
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
        self.assertEqual(self.failing(), [right_answers])

    def test_a_past_moment_gets_another_version(self) -> None:
        self.by_time.params["at"] = stamp(2)
        self.assertEqual(self.failing(), [right_answers])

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
        self.assert_caught_by(right_answers)

    def test_a_fault_is_missed(self) -> None:
        self.why.reply |= {"verdict": "no_fault", "causes": [], "loss": None}
        self.assert_caught_by(right_answers)

    def test_a_fault_is_said_to_end_at_another_time(self) -> None:
        self.why.reply["loss"]["ended"] = None
        self.assertEqual(self.failing(), [right_answers])

    def test_a_beginning_is_unknown_though_nothing_expires(self) -> None:
        self.why.reply["loss"]["began"] = None
        self.assertEqual(self.failing(), [right_answers])

    def test_a_forgotten_route_is_taken_for_one_that_never_existed(self) -> None:
        self.why.params["dst"] = fabric.LATE_RACK
        self.why.reply["causes"][0] |= fabric.LATE_LINE
        self.assertEqual(self.failing(), [])
        self.why.reply |= {"verdict": "unexplained", "causes": []}
        self.assertEqual(self.failing(), [right_answers])

    def test_a_stepped_clock_expires_what_must_be_kept(self) -> None:
        omit(self.listing, "expired")
        self.assertEqual(self.failing(), [checkers.expiry])

    def test_a_frozen_clock_refuses_a_good_line_for_good(self) -> None:
        self.unknown.status, self.unknown.reply = 422, self.lost.reply
        self.assertEqual(self.failing(), [checkers.never_overwritten])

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

    def under(self, kind: str, nodes: list[str], *attempts: Attempt) -> list[str]:
        rows = stalls.measure([*attempts], [Fault(kind, nodes, 0, 9 * SECOND)])
        return list(stalls.violations(rows))

    def test_planned_changes_and_one_wrong_clock_may_not_stall_a_writer(self) -> None:
        tries = write(1, [line(1)], 503), write(3, [line(1)])
        for kind in "add", "drain", "remove", "rotate", "freeze", "step_clock":
            self.assertEqual(self.under(kind, ["a"], *tries), [f"{kind} a: a write waited 2001 ms"])
        self.assertEqual(len(self.under("node_restart", ["a", "b"], *tries)), 1)
        self.assertEqual(self.under("overload", ["a", "b"], *tries), [])

    def test_a_slow_machine_excuses_waits_but_no_standstill(self) -> None:
        row = stalls.Stalls(Fault("pause", ["a"], 0, SECOND), longest_write=3 * SECOND)
        row.longest_dispute = 10 * SECOND
        self.assertEqual([*stalls.standstills([row])], [])
        row.longest_write = SECOND
        self.assertEqual([*stalls.standstills([row])], ["pause a: the rivals waited 10000 ms"])
        stuck = stalls.Stalls(Fault("pause", ["a"], 0, SECOND, withheld=["a winner"]))
        self.assertEqual([*stalls.standstills([stuck])], ["pause a: there never was a winner"])

    def test_too_many_writes_starve_a_question(self) -> None:
        question = why(1, line(1))
        question.purpose, question.status, question.reply = "question", 503, {}
        self.assertEqual(len(self.under("overload", ["a", "b"], question)), 1)

    def test_rivals_wait_for_a_slow_node(self) -> None:
        races = write(1, [line(1, CONTESTED)], 503), write(7, [line(1, CONTESTED)])
        for race in races:
            race.purpose = "race"
        said = self.under("slow_disk", ["a"], *races)
        self.assertEqual(said, ["slow_disk a: the rivals waited 6001 ms"])
        self.assertEqual(self.under("kill", ["a", "b"], *races), [])


class RetentionTest(unittest.TestCase):
    """Every age is 30 s. One key is written at 1, 10 and 90 s, and read at 100 s."""

    def setUp(self) -> None:
        self.lines = [line(seq, time=stamp(at * SECOND)) for seq, at in enumerate([1, 10, 90], 1)]
        self.writes = [
            write(at, [record]) for at, record in zip([1, 10, 90], self.lines, strict=True)
        ]
        self.export = export(100, LEDGER, self.lines[1:])
        self.export.reply["incomplete"] = "expired"
        self.status = read(100, STATUS, {}, {"devices": [], "complete": True})
        self.status.purpose = "audit"

    def failing(self, *reads: Attempt) -> list[Checker]:
        attempts = [*self.writes, self.export, self.status, *reads]
        history = History(attempts, Run(["a"], 0, retention=30 * SECOND))
        return [checker for checker in checkers.CHECKERS if list(checker(history))]

    def listing(self, since: int, until: int, *records: Json) -> Attempt:
        window = {"since": stamp(since * SECOND), "until": stamp(until * SECOND)}
        reply = {
            "complete": True,
            "missing": [],
            "window": window,
            "records": [*map(vertex, records)],
        }
        return read(100, TUPLES, {"device": LEDGER} | window, reply)

    def test_what_is_old_and_replaced_may_be_called_expired(self) -> None:
        by_id, listing = explain(100, {}, self.lines[0]), self.listing(5, 5)
        by_id.params["id"] = id_of(self.lines[0])
        omit(by_id, "expired")
        omit(listing, "expired")
        self.assertEqual(self.failing(by_id, listing), [])

    def test_a_hole_is_not_marked(self) -> None:
        self.export.reply["incomplete"] = None
        self.assertEqual(self.failing(), [checkers.no_silent_loss])

    def test_an_old_version_goes_that_was_live_inside_the_window(self) -> None:
        del self.export.reply["lines"][0]
        self.assertEqual(self.failing(), [checkers.no_silent_loss])

    def test_the_last_version_goes(self) -> None:
        del self.export.reply["lines"][-1]
        self.assertIn(checkers.durable, self.failing())

    def test_history_that_was_loaded_late_goes_before_its_stay_is_over(self) -> None:
        self.writes[0] = write(80, self.lines[:1])
        self.assertEqual(self.failing(), [checkers.no_silent_loss])

    def test_a_swept_time_is_listed_as_empty(self) -> None:
        self.assertEqual(self.failing(self.listing(5, 5)), [right_answers])

    def test_a_retained_time_is_called_expired(self) -> None:
        listing = self.listing(80, 80)
        omit(listing, "expired")
        self.assertEqual(self.failing(listing), [checkers.expiry])

    def test_the_ancestor_of_a_retained_record_goes(self) -> None:
        self.lines[2]["causes"] = self.export.reply["lines"][1]["causes"] = [id_of(self.lines[0])]
        proof = explain(100, {"id": id_of(self.lines[2])}, self.lines[2])
        proof.reply |= {"complete": False, "missing": [{"device": LEDGER, "reason": "expired"}]}
        self.assertEqual(self.failing(proof), [checkers.expiry])

    def test_a_window_is_moved_past_what_has_expired(self) -> None:
        listing = self.listing(70, 80, self.lines[1])
        self.assertEqual(self.failing(listing), [])
        listing.params["since"] = stamp(5 * SECOND)
        self.assertEqual(self.failing(listing), [checkers.expiry])
