"""The checkers of writes, exports, `status`, `explain` and `tuples`."""

from ..frames.quiet import progress
from ..record import iso
from .sample import LEDGER, Sample, at, omit, vertex


class RepliesTest(Sample):
    def setUp(self) -> None:
        super().setUp()
        self.old, self.new = self.rewritten(0, 50)
        self.saved, self.unknown = self.write(50), self.write(55, status=0)
        self.won, self.lost = self.claim(53, 0, wins=True), self.claim(54, 1, wins=False)
        self.child = self.derived(0, 50)
        self.by_id = self.explain(60, self.child)
        self.last = next(e for e in reversed(self.entries(50)) if e.line["op"] == "insert")
        self.by_key = self.explain(61, self.last, by_key=True)
        self.by_time = self.explain(62, self.old, by_key=True, at=iso(self.old.t + 1))
        self.listing = self.tuples(63, self.new, self.new.t + 1)
        self.devices = self.status(64, through=50)["reply"]
        lines = [entry.line for entry in self.entries(50)]
        self.lines = self.export(70, [*lines, progress(LEDGER, at(50))])["reply"]["lines"]
        claim = {"device": "rival", "incarnation": 1, "seq": 1, "value": {"side": 0}}
        self.claims = self.export(71, [claim])["reply"]["lines"]

    def test_an_honest_record_passes(self) -> None:
        self.assert_broken()

    def test_a_write_with_no_reply_may_be_saved(self) -> None:
        self.lines[:] = [entry.line for entry in self.entries(55)]
        self.assert_broken()

    def test_a_node_may_say_that_it_cannot_tell(self) -> None:
        omit(self.by_id, "unreachable")
        self.assert_broken()

    def test_an_acknowledged_record_is_lost(self) -> None:
        del self.lines[1:]
        self.assert_broken("P1", "P5")

    def test_a_missing_ancestor_is_passed_off_as_complete(self) -> None:
        self.by_id["reply"]["vertices"] = [vertex(self.child)]
        self.assert_broken("P8", "P10", "P11")

    def test_a_saved_ancestor_is_said_to_be_in_flight(self) -> None:
        omit(self.by_id, "in_flight", self.child.parents[0].split("/")[0])
        self.by_id["reply"]["vertices"] = [vertex(self.child)]
        self.assert_broken("P11")

    def test_an_incomplete_answer_names_nobody(self) -> None:
        self.by_id["reply"]["complete"] = False
        self.assert_broken("P9")

    def test_an_old_record_is_said_to_be_in_flight(self) -> None:
        omit(self.by_id, "in_flight")
        self.assert_broken("P11")

    def test_a_replaced_version_is_shown_as_current(self) -> None:
        self.explain(65, self.old, by_key=True)
        self.assert_broken("P11")

    def test_a_silent_device_is_not_lagging(self) -> None:
        self.devices["devices"][0]["lagging"] = False
        self.assert_broken("P12")

    def test_a_status_that_goes_by_an_old_time_hides_that_a_device_lags(self) -> None:
        self.devices["devices"][0]["lagging"], self.devices["time"] = False, iso(at(51))
        self.assert_broken("P12")

    def test_a_device_is_left_out_of_the_status(self) -> None:
        self.devices["devices"] = []
        self.assert_broken("P12")

    def test_only_a_faulty_node_or_a_wider_fault_excuses_a_partial_status(self) -> None:
        self.devices |= {"devices": [], "complete": False}
        fault = self.fault("kill b", 60, 69, waits="P29", nodes=["b"])
        self.assert_broken("P104")
        fault["nodes"] = ["a"]
        self.assert_broken()
        fault |= {"nodes": ["b", "c"], "waits": None}
        self.assert_broken()

    def test_a_listing_is_cut_short_on_a_machine_of_any_speed(self) -> None:
        self.listing["query"]["until"], self.settings["timed"] = iso(at(60)), False
        self.assert_broken("P11", "P72")

    def test_a_listing_keeps_a_replaced_version(self) -> None:
        self.listing["reply"]["records"] = [vertex(self.old)]
        self.assert_broken("P50")

    def test_a_past_moment_gets_another_version(self) -> None:
        self.by_time["query"]["at"] = iso(self.new.t + 1)
        self.assert_broken("P10")

    def test_a_success_saves_only_some_lines(self) -> None:
        self.saved["reply"]["acknowledged"] = 1
        self.assert_broken("P14")

    def test_an_export_has_a_hole(self) -> None:
        del self.lines[0]
        self.assert_broken("P14")

    def test_a_mark_is_believed_without_its_records(self) -> None:
        self.lines[-1] = progress(LEDGER, at(55))
        self.assert_broken("P14")

    def test_a_stepped_clock_expires_what_must_be_kept(self) -> None:
        omit(self.listing, "expired")
        self.assert_broken("P35")

    def test_a_frozen_clock_refuses_a_good_line_for_good(self) -> None:
        self.unknown |= {"status": 422, "reply": self.lost["reply"]}
        self.assert_broken("P4", "P16")

    def test_a_record_is_shown_and_then_gone(self) -> None:
        self.export(66, [entry.line for entry in self.entries(55)])
        self.assert_broken("P5")

    def test_both_rivals_are_acknowledged(self) -> None:
        self.lost |= {"status": 200, "reply": self.won["reply"]}
        self.assert_broken("P6")

    def test_a_refused_record_appears(self) -> None:
        self.won["status"], self.claims[0]["value"]["side"] = 0, 1
        self.assert_broken("P6")

    def test_a_record_comes_back_changed(self) -> None:
        self.lines[0]["value"] = {"rot": 1}
        self.assert_broken("P6", "P14")

    def test_a_refusal_passes_and_a_failure_does_not(self) -> None:
        self.unknown["status"] = 503
        self.assert_broken()
        self.unknown["status"] = 500
        self.assert_broken("P71")


class RetentionTest(Sample):
    """Records are sent as they are made, and read at 100 s."""

    age = 30

    def setUp(self) -> None:
        super().setUp()
        self.writes = [self.write(second) for second in (50, 90)]
        self.old, _ = self.rewritten(0, 50)
        kept = [entry.line for entry in self.entries(90) if entry is not self.old]
        self.page = self.export(100, kept)["reply"]
        self.page["incomplete"] = "expired"
        _, self.young = self.rewritten(71, 90)

    def test_what_is_old_and_replaced_may_be_called_expired(self) -> None:
        omit(self.explain(100, self.old), "expired")
        omit(self.tuples(100, self.old, self.old.t + 1), "expired")
        self.assert_broken()

    def test_a_hole_is_not_marked(self) -> None:
        self.page["incomplete"] = None
        self.assert_broken("P36")

    def test_an_old_version_goes_that_was_live_inside_the_window(self) -> None:
        live = (e for e in self.entries(50) if at(71) < (self.script.live_until(e) or 0) < at(90))
        self.page["lines"].remove(next(live).line)
        self.assert_broken("P35")

    def test_the_last_version_goes(self) -> None:
        del self.page["lines"][-1]
        self.assert_broken("P1")

    def test_history_that_was_loaded_late_goes_before_its_stay_is_over(self) -> None:
        self.events.remove(self.writes[0])
        self.assert_broken("P35")

    def test_a_swept_time_is_listed_as_empty(self) -> None:
        self.tuples(100, self.old, self.old.t + 1)["reply"]["records"] = []
        self.assert_broken("P34")

    def test_a_retained_time_is_called_expired(self) -> None:
        omit(self.tuples(100, self.young, self.young.t + 1), "expired")
        self.assert_broken("P35")

    def test_the_ancestor_of_a_retained_record_goes(self) -> None:
        self.explain(100, self.young)["reply"] |= {
            "complete": False,
            "missing": [{"device": "ledger-0", "reason": "expired"}],
        }
        self.assert_broken("P35")

    def test_a_window_is_moved_past_what_has_expired(self) -> None:
        listing = self.tuples(100, self.young, self.young.t + 1)
        self.assert_broken()
        listing["query"]["since"] = iso(at(5))
        self.assert_broken("P72")
