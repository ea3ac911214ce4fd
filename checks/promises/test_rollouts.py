"""`slow_repairs` passes the true answers about a slow repair, and catches doctored ones."""

import unittest

from . import rollouts
from .audit import repair_windows
from .history import History
from .readers import WHY
from .record import Attempt, Run, id_of, parse, stamp
from .samples import read
from .script import Script
from .truth import slow_repairs

RUN = Run(["a"], 0)


def true_answer(params: dict[str, str]) -> Attempt:
    until = parse(params["until"])
    outage = rollouts.outage_of(0, until // rollouts.ROUND)
    is_over = outage.ended <= until
    loss = {"symptom": "no_route", "began": stamp(outage.began)}
    answer = {
        "verdict": "cause",
        "complete": True,
        "window": params,
        "loss": loss | {"ended": stamp(outage.ended) if is_over else None},
        "causes": [{"vertex": outage.removal_id}],
        "context": {"repair": {"vertex": outage.repair_id, "applied": is_over}},
    }
    return read(200, WHY, params, answer)


class SlowRepairsTest(unittest.TestCase):
    def setUp(self) -> None:
        self.answers = [*map(true_answer, repair_windows(RUN))]
        self.during = self.answers[0].reply

    def violations(self) -> int:
        return len(list(slow_repairs(History(self.answers, RUN))))

    def test_the_true_answers_pass(self) -> None:
        self.assertEqual(self.violations(), 0)

    def test_a_harmless_deploy_is_blamed(self) -> None:
        self.during["causes"].append({"vertex": f"{rollouts.CONTROLLER}/1/11"})
        self.assertEqual(self.violations(), 1)

    def test_the_loss_is_unexplained_once_the_line_is_back(self) -> None:
        self.during |= {"verdict": "unexplained", "causes": []}
        self.assertEqual(self.violations(), 1)

    def test_the_loss_is_over_before_the_last_switch_has_followed(self) -> None:
        self.during["loss"]["ended"] = self.during["window"]["until"]
        self.assertEqual(self.violations(), 1)

    def test_a_repair_on_its_way_is_called_applied(self) -> None:
        self.during["context"]["repair"]["applied"] = True
        self.assertEqual(self.violations(), 1)

    def test_a_cluster_cannot_pass_by_never_saying(self) -> None:
        self.during["complete"] = False
        self.assertEqual(self.violations(), 1)

    def test_the_truth_agrees_with_the_records(self) -> None:
        script = Script()
        rollouts.write(script, 0, 100 * rollouts.ROUND)
        repo = {id_of(line): (line["op"], line["time"]) for line in script.records[rollouts.REPO]}
        for outage in (rollouts.outage_of(0, number) for number in range(100)):
            self.assertEqual(repo[outage.removal_id], ("delete", stamp(outage.removal.line)))
            self.assertEqual(repo[outage.repair_id], ("insert", stamp(outage.repair.line)))
            self.assertLess(max(outage.removal.switches.values()), outage.repair.line)
            self.assertLess(outage.ended, (outage.number + 1) * rollouts.ROUND)
