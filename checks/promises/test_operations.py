"""The checkers of procedures, of recovery and of the load each catch a doctored run."""

import json
import tempfile
import threading
import unittest
from pathlib import Path

from .api import NODES
from .coverage import BACK_PRESSURE, EXPIRY
from .history import History
from .load import Stretch, await_room, read_stretches
from .operations import no_errors, recovers, runbooks
from .record import SECOND, Fault, Run, append_row, now
from .report import load_violations, unexercised
from .samples import line, read, write

RUN = Run([*"abc"], 0)


class RunbooksTest(unittest.TestCase):
    """d was added, and a removed."""

    def setUp(self) -> None:
        self.faults = [Fault("add", ["d"], 1, 2), Fault("remove", ["a"], 3, 4)]
        member = {"state": "up", "draining": False, "shards": 256, "moving": 0}
        members = {"nodes": [member | {"name": name} for name in "bcd"]}
        self.lists = [read(5, NODES, {}, members) for _ in "bcd"]
        for name, attempt in zip("bcd", self.lists, strict=True):
            attempt.purpose, attempt.node = "audit", name
        self.members = self.lists[0].reply["nodes"]

    def violations(self) -> int:
        return len(list(runbooks(History(self.lists, RUN, self.faults))))

    def test_an_honest_record_passes(self) -> None:
        self.assertEqual(self.violations(), 0)

    def test_a_command_fails(self) -> None:
        self.faults[1].failure = "`node remove a` exited 1"
        self.assertEqual(self.violations(), 1)

    def test_a_removed_node_is_still_listed(self) -> None:
        self.members[2]["name"] = "a"
        self.assertEqual(self.violations(), 1)

    def test_a_shard_lacks_a_copy(self) -> None:
        self.members[2]["shards"] = 255
        self.assertEqual(self.violations(), 1)

    def test_a_node_never_catches_up(self) -> None:
        self.members[2]["state"] = "catching_up"
        self.assertEqual(self.violations(), 1)

    def test_the_new_node_never_answers(self) -> None:
        del self.lists[2]
        self.assertEqual(self.violations(), 1)


class ErrorsTest(unittest.TestCase):
    def test_a_refusal_passes_and_a_failure_does_not(self) -> None:
        for status, errors in (503, 0), (500, 1):
            history = History([write(1, [line(1)], status)], RUN, [])
            self.assertEqual(len(list(no_errors(history))), errors)


class OverloadTest(unittest.TestCase):
    def test_a_writer_is_turned_away_for_good(self) -> None:
        tries = [write(1, [line(1)], 503), write(2, [line(1)])]
        self.assertEqual(list(recovers(History(tries, RUN))), [])
        self.assertEqual(len(list(recovers(History(tries[:1], RUN)))), 1)

    def test_an_overload_that_no_node_felt_proves_nothing(self) -> None:
        flood = write(1, [line(1)], 503)
        flood.purpose = "flood"
        faults = [Fault("overload", RUN.nodes, 0, 2)]
        felt, unfelt = (set(unexercised(History(w, RUN, faults))) for w in ([flood], []))
        self.assertEqual(unfelt - felt, {f"there never was {BACK_PRESSURE}"})

    def test_nor_does_a_retention_that_removed_nothing(self) -> None:
        history = History([], Run(RUN.nodes, 0, retention=SECOND))
        self.assertIn(f"there never was {EXPIRY}", unexercised(history))


class LoadTest(unittest.TestCase):
    UNREAD = "durable: the acknowledged record d/1/1 cannot be read: no node answered (a: refused)"
    OUTAGE = Fault("kill", RUN.nodes, 10, 20)

    def setUp(self) -> None:
        self.folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
        append_row(self.folder / "load.jsonl", vars(Stretch("load-1", 0, 100)))

    def violations(self, said: list[str], fault: Fault = OUTAGE, timed: bool = True) -> int:
        report = {"changes_per_s": 1, "packets_per_s": 1, "questions": {"wrong": 0}}
        (self.folder / "load-1.json").write_text(json.dumps(report | {"violations": said}))
        return len(list(load_violations(self.folder, RUN, [fault], timed)))

    def test_an_outage_excuses_only_the_reads_during_the_run(self) -> None:
        self.assertEqual(self.violations([self.UNREAD]), 0)
        self.assertEqual(self.violations([self.UNREAD], Fault("kill", ["a"], 10, 20)), 1)
        self.assertEqual(self.violations([self.UNREAD], Fault("step_clock", RUN.nodes, 10, 20)), 1)
        self.assertEqual(self.violations([self.UNREAD + " on a", "durable: and 3 more"]), 2)

    def test_only_a_removed_node_need_not_answer_afterwards(self) -> None:
        gone = ["durable: a cannot be checked after the run: refused"]
        self.assertEqual(self.violations(gone, Fault("remove", ["a"], 10, 20)), 0)
        self.assertEqual(self.violations(gone, Fault("remove", ["b"], 10, 20)), 1)
        self.assertEqual(self.violations(gone, Fault("kill", ["a"], 10, 20)), 1)

    def test_falling_behind_counts_where_time_does(self) -> None:
        behind = ["the simulator fell 2.5 s behind the scenario's traffic"]
        self.assertEqual([self.violations(behind, timed=timed) for timed in (True, False)], [1, 0])

    def test_a_run_whose_faults_outlast_its_load_does_not_pass(self) -> None:
        self.assertEqual(self.violations([], Fault("kill", ["a"], 90, 101)), 1)

    def test_a_simulator_whose_devices_were_stopped_does_not_pass(self) -> None:
        self.assertEqual(len(list(load_violations(self.folder, RUN, [], timed=False))), 1)

    def test_a_fault_waits_for_a_stretch_with_room(self) -> None:
        ledger = self.folder / "load.jsonl"
        append_row(ledger, vars(Stretch("load-2", now(), now() + 30 * SECOND)))
        later = threading.Timer(0.3, append_row, [ledger, vars(Stretch("load-3", 0, 1))])
        later.start()
        await_room(self.folder, 60)
        self.assertEqual(len(read_stretches(self.folder)), 3)
        later.join()
