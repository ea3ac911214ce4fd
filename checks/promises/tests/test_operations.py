"""The checkers of waits, of the simulator's report and of recovery."""

import json
import threading
import unittest
from unittest.mock import Mock, patch

from ..clients import workload
from ..clients.coverage import BACK_PRESSURE, EXPIRY, Coverage
from ..clients.load import Load, Stretches
from ..frames import trial
from ..frames.operator import terms_of
from ..record import SECOND, Json, now
from .sample import LEDGER, Sample, at


class Faulty(Sample):
    def under(self, kind: str, nodes: str) -> None:
        """Makes this the only fault."""
        self.events[:] = [event for event in self.events if event["event"] != "fault"]
        self.fault(f"{kind} {nodes}", 0, 20, nodes=[*nodes], **terms_of(kind, [*nodes]))


class WaitsTest(Faulty):
    def wait(self, what: str, seconds: float, failure: str | None = None) -> Json:
        return self.add("wait", what=what, began=at(1), ended=at(1 + seconds), failure=failure)

    def test_a_write_may_wait_a_second_only_beyond_one_failure(self) -> None:
        self.under("kill", "a")
        self.wait("write", 0.6)
        self.assert_broken()
        self.wait("write", 1.2)
        self.assert_broken("P29")
        self.under("kill", "ab")
        self.assert_broken()

    def test_a_needless_incomplete_is_a_failure(self) -> None:
        self.under("kill", "a")
        self.wait("question", 0.1, "incomplete")
        self.assert_broken("P28")

    def test_planned_changes_and_one_wrong_clock_may_not_stall_a_writer(self) -> None:
        self.wait("write", 2)
        kinds = {"P102": "add drain remove", "P45": "rotate", "P101": "freeze step_clock"}
        for promise, names in kinds.items():
            for kind in names.split():
                self.under(kind, "a")
                self.assert_broken(promise)
        self.under("node_restart", "ab")
        self.assert_broken("P32")
        self.under("overload", "ab")
        self.assert_broken()

    def test_too_many_writes_starve_a_question(self) -> None:
        self.under("overload", "ab")
        self.wait("question", 0.1, "status 503")
        self.assert_broken("P103")

    def test_rivals_wait_for_a_slow_node(self) -> None:
        self.add("duel", seq=1, began=at(1), ended=at(7))
        self.under("slow_disk", "a")
        self.assert_broken("P7")
        self.under("kill", "ab")
        self.assert_broken()

    def test_a_slow_machine_excuses_waits_but_no_standstill(self) -> None:
        self.settings["timed"] = False
        self.under("pause", "a")
        self.add("duel", seq=1, began=at(1), ended=at(11))
        write = self.wait("write", 3)
        self.assert_broken()
        write["ended"] = at(2)
        self.assert_broken("P7")

    def test_a_command_fails(self) -> None:
        self.add("fact", promise="P38", what="node remove exits", expected=0, got=1, at=at(1))
        self.assert_broken("P38")

    def test_a_node_may_end_only_when_it_is_told_to(self) -> None:
        self.add("exit", node="a", code=1, at=at(1))
        self.assert_broken("P31")
        self.under("node_restart", "ab")
        self.assert_broken()


class LoadTest(Faulty):
    UNREAD = "durable: the acknowledged record d/1/1 cannot be read: no node answered (a: refused)"

    def setUp(self) -> None:
        super().setUp()
        self.settings["simulator"] = True
        report = {"questions": {"wrong": 0}, "violations": []}
        self.simulation = self.add("simulator", report=report, tail="-", stretch=[at(0), at(100)])
        self.said = self.simulation["report"]["violations"]

    def test_an_outage_excuses_only_the_reads_during_the_run(self) -> None:
        self.said.append(self.UNREAD)
        for kind, nodes in ("kill", "a"), ("step_clock", "abc"):
            self.under(kind, nodes)
            self.assert_broken("P18")
        self.under("kill", "abc")
        self.assert_broken()
        for violation in self.UNREAD + " on a", "durable: and 3 more":
            self.said[:] = [violation]
            self.assert_broken("P18")

    def test_only_a_removed_node_need_not_answer_afterwards(self) -> None:
        self.said.append("durable: a cannot be checked after the run: refused")
        self.under("remove", "a")
        self.assert_broken()
        for kind, nodes in ("remove", "b"), ("kill", "a"):
            self.under(kind, nodes)
            self.assert_broken("P18")

    def test_falling_behind_counts_where_time_does(self) -> None:
        self.said.append("the simulator fell 2.5 s behind the scenario's traffic")
        self.assert_broken("P18")
        self.settings["timed"] = False
        self.assert_broken()

    def test_a_run_whose_faults_outlast_its_load_does_not_pass(self) -> None:
        self.fault("kill a", 90, 101)
        self.assert_broken("P18")

    def test_a_simulator_whose_devices_were_stopped_does_not_pass(self) -> None:
        self.simulation["report"] = None
        self.assert_broken("P18")

    def test_a_fault_waits_for_a_stretch_with_room(self) -> None:
        with patch.object(Stretches, "repeat", lambda stretches: stretches.last.wait()):
            stretches = Stretches(Mock(), Load(30), "")
        self.addCleanup(stretches.finish)
        stretches.ends.append(now() + 30 * SECOND)
        threading.Timer(0.3, stretches.ends.append, [now() + 3600 * SECOND]).start()
        stretches.await_room(60)
        self.assertEqual(len(stretches.ends), 2)


class AuditTest(Sample):
    """d was added, and a removed."""

    def setUp(self) -> None:
        super().setUp()
        for module in workload, trial:
            self.enterContext(patch.object(module, "RECOVERY_SECONDS", 0))
        member = {"state": "up", "draining": False, "shards": 256, "moving": 0}
        self.members = [member | {"name": name} for name in "bcd"]
        self.replies: dict[str, Json] = {
            "nodes": {"nodes": self.members},
            "status": {"complete": True},
            "export": {"incomplete": None, "next": None},
            "why": {"complete": True},
        }
        self.client = Mock(members=[*"bcd"], get=lambda _, route, query: self.replies.get(route))

    def not_given(self) -> set[str]:
        work = Mock(script=self.script, record=Mock(fact=Mock()))
        workload.Workload.audit(work, self.client)
        self.assertEqual(len(facts := work.record.fact.call_args_list), 3)
        return {what for fact in facts for what in fact.args[3]}

    def test_a_sound_cluster_passes(self) -> None:
        self.assertEqual(self.not_given(), set())

    def test_a_node_never_recovers(self) -> None:
        self.replies["export"]["incomplete"] = "unreachable"
        self.assertIn(LEDGER, self.not_given())

    def test_a_status_stays_partial(self) -> None:
        self.replies["status"]["complete"] = False
        self.assertEqual(self.not_given(), {"status"})

    def test_the_members_are_not_as_they_were_told_to_be(self) -> None:
        sound = self.members[2]
        flaws: list[Json] = [{"name": "a"}, {"shards": 255}, {"state": "catching_up"}]
        for flaw in flaws:
            self.members[2] = sound | flaw
            self.assertEqual(self.not_given(), {"members"})

    def test_a_node_never_lists_the_members(self) -> None:
        del self.replies["nodes"]
        self.assertEqual(self.not_given(), {"members"})

    def test_a_writer_is_turned_away_for_good(self) -> None:
        writer = Mock(is_alive=lambda: True)
        work = Mock(threads=[writer])
        workload.Workload.finish(work)
        self.assertEqual(work.record.fact.call_args.args[2:], ([], [writer.name]))

    def test_a_cluster_cannot_pass_by_never_explaining_a_repair(self) -> None:
        frame = Mock(probes=Mock(timetable=self.fabric), cluster=Mock(client=self.client))
        for complete, left in (True, 0), (False, 12):
            self.replies["why"]["complete"] = complete
            trial.Trial.audit_repairs(frame, "b")
            self.assertEqual(len(frame.record.fact.call_args.args[3]), left)


class CoverageTest(unittest.TestCase):
    def test_an_overload_that_no_node_felt_and_a_retention_that_removed_nothing(self) -> None:
        coverage, call = Coverage(), {"event": "call", "route": "export"}
        coverage.wanted = {BACK_PRESSURE, EXPIRY}
        coverage.note({**call, "status": 200, "text": "{}", "flood": True})
        self.assertEqual(len(coverage.lacking()), 2)
        coverage.note({**call, "status": 503, "flood": True})
        self.assertEqual(coverage.lacking(), [EXPIRY])
        coverage.note({**call, "status": 200, "text": json.dumps({"incomplete": "expired"})})
        self.assertEqual(coverage.lacking(), [])

    def test_only_what_was_asked_during_a_pause_shows_that_the_others_serve(self) -> None:
        coverage, wait = Coverage(), {"event": "wait", "began": 5, "failure": None}
        coverage.note({"event": "duel", "began": 1, "settled": True})
        coverage.note({**wait, "what": "write"})
        coverage.note({**wait, "what": "question", "failure": "incomplete"})
        self.assertEqual(coverage.withheld(2), ["a complete answer", "a winner"])
