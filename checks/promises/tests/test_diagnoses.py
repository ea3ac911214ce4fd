"""The checkers of `why`."""

from ..clients.probes import repair_questions
from ..record import iso, micros
from ..truth.timetable import LATE, MUTE, QUICK, SLOW, SLOW_ROUND, Timetable
from .sample import Sample, at, vertex


class QuickFaultsTest(Sample):
    def setUp(self) -> None:
        super().setUp()
        self.write(50)
        self.call_of_why = self.why(60, QUICK, at(2), at(4))
        self.answer = self.call_of_why["reply"]
        self.decoy = next(e for e in self.script.entries.values() if e.line["relation"] == "decoy")

    def test_a_true_answer_and_its_repeat_pass(self) -> None:
        self.why(61, QUICK, at(2), at(4))
        self.assert_broken()

    def test_the_same_window_gets_another_proof(self) -> None:
        self.why(61, QUICK, at(2), at(4))["reply"]["vertices"].append(vertex(self.decoy))
        self.assert_broken("P20")

    def test_a_stated_window_becomes_another(self) -> None:
        self.why(61, QUICK, at(2), at(3.9))["query"]["until"] = iso(at(4))
        self.assert_broken("P20")

    def test_an_answer_that_needs_a_silent_switch_is_complete(self) -> None:
        self.call_of_why["query"]["dst"] = MUTE[1]
        self.answer |= {"verdict": "no_fault", "causes": [], "loss": None}
        self.assert_broken("P13")

    def test_an_innocent_line_is_blamed(self) -> None:
        self.answer["causes"][0]["vertex"] = self.decoy.id
        self.answer["vertices"].append(vertex(self.decoy))
        self.assert_broken("P21")

    def test_the_guilty_record_is_given_another_line_number(self) -> None:
        self.answer["causes"][0]["line"] += 1
        self.assert_broken("P21")

    def test_a_fault_is_missed(self) -> None:
        self.answer |= {"verdict": "no_fault", "causes": [], "loss": None}
        self.assert_broken("P21")

    def test_a_fault_is_said_to_end_at_another_time(self) -> None:
        self.answer["loss"]["ended"] = None
        self.assert_broken("P21")

    def test_a_beginning_is_unknown_though_nothing_expires(self) -> None:
        self.answer["loss"]["began"] = None
        self.assert_broken("P21")

    def test_half_a_loss_is_called_whole(self) -> None:
        self.why(61, QUICK, at(4), at(6))["reply"]["loss"]["share"] = 1
        self.assert_broken("P21")

    def test_a_forgotten_route_is_taken_for_one_that_never_existed(self) -> None:
        answer = self.why(61, LATE, at(40), at(41))["reply"]
        self.assert_broken()
        answer |= {"verdict": "unexplained", "causes": []}
        self.assert_broken("P21")


class SlowRepairsTest(Sample):
    def setUp(self) -> None:
        super().setUp()
        assert isinstance(self.fabric, Timetable)
        self.timetable = self.fabric
        self.write(50)
        windows = [(q["since"], q["until"]) for _, q in repair_questions(self.timetable)]
        self.assertEqual(len(windows), 12)
        answers = [self.why(60, SLOW, micros(since), micros(until)) for since, until in windows]
        self.during = answers[0]["reply"]

    def test_the_true_answers_pass(self) -> None:
        self.assert_broken()

    def test_a_harmless_deploy_is_blamed(self) -> None:
        deploy = next(e for e in self.script.entries.values() if e.line["relation"] == "deploy")
        self.during["causes"].append({"vertex": deploy.id, "kind": "deploy"})
        self.during["vertices"].append(vertex(deploy))
        self.assert_broken("P22")

    def test_the_loss_is_unexplained_once_the_line_is_back(self) -> None:
        self.during |= {"verdict": "unexplained", "causes": []}
        self.assert_broken("P22")

    def test_the_loss_is_over_before_the_last_switch_has_followed(self) -> None:
        self.during["loss"]["ended"] = self.during["window"]["until"]
        self.assert_broken("P22")

    def test_a_repair_on_its_way_is_called_applied(self) -> None:
        self.during["context"]["repair"]["applied"] = True
        self.assert_broken("P22")

    def test_the_truth_agrees_with_the_records(self) -> None:
        for number, outage in enumerate(self.timetable.outages, 1):
            repair = self.script.entries[outage.repair_id or ""]
            self.assertEqual([outage.cause.line["op"], repair.line["op"]], ["delete", "insert"])
            self.assertLess(max(outage.broke.values()), repair.t)
            self.assertLess(outage.ended, self.timetable.start + number * SLOW_ROUND)
        for stream in self.script.streams.values():
            self.assertEqual(stream, sorted(stream, key=lambda entry: entry.t))
