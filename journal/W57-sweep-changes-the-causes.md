# W57: a sweep changed the causes of a lasting loss

**Found by** a model testing the core, as a lead.

**How it showed.** A spine was undrained onto an old filter. Once that time had been swept, a complete answer about the present left out the undrain. Others named edits that had long been overtaken. Of 1,085 questions about losses in 400 random histories, 35 were complete with other causes than before the sweep.

**Cause.** A repair is a cause only if it took effect during the loss, and the search looks only at removals since the loss began. With no known beginning it took every repair for an earlier one, and every removal for a later one.

**Fix.** The beginning is mostly still known ([W48](W48-young-window-about-an-old-line.md)), which left 9. Where it is not, the search runs again as if the loss had begun with the recording. If that names a further cause, the answer is `expired`.

One of the 1,085 still differs. It has the same causes and one more, a link failure whose undoing can stand in for one of theirs.

**Tests.** `SweepEdgeTest.aRepairDuringAnOldLossIsStillNamed`, seen to fail while the beginning was unknown, and `theAnswerIsIncompleteIfTheSweepHidesWhetherTheRepairCameDuringTheLoss`, which was not run without the fix.

**Cost.** A second search for a loss whose beginning is unknown, on swept switches; not measured. Some such answers are incomplete.
