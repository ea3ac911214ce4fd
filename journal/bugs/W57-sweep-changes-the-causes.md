# W57: a sweep changed the causes of a lasting loss

**Found by** a model testing the core, as a lead.

**How it showed.** A spine was undrained onto an old filter. Once that time had been swept, a complete answer about the present left out the undrain. Others named edits that had long been overtaken. Of 1,085 questions about losses in 400 random histories, 35 were complete with other causes than before the sweep.

**Cause.** A repair is a cause only if it took effect during the loss, and the search looks only at removals since the loss began. With no known beginning it took every repair for an earlier one, and every removal for a later one.

**Fix.** The beginning is mostly still known ([W48](W48-young-window-about-an-old-line.md)), which left 9. Where it is not, the search runs again as if the loss had begun with the recording. If that names a further cause, the answer is `expired`.

**The rest.** A loss that grew is blamed on its growth. With the beginning swept, the older fault was named as well. So with an unknown beginning, causes of different times that must all be undone now make the answer `expired`.

This was compared with a cluster that never sweeps, on random histories. Where sweeps left the beginning, none of 4,182 complete answers differed. With the beginning swept on purpose, 10 of 384 had such a further cause, and now none has.
That run used a build without the check that a sweep came after the window, which otherwise makes all such answers incomplete. 9 answers still name the right causes but are not confirmed.
One earlier case, a further link failure whose undoing can stand in for another cause, was not met again, and was not fixed.

**Tests.** `SweepEdgeTest.aRepairDuringAnOldLossIsStillNamed`, seen to fail while the beginning was unknown, and `theAnswerIsIncompleteIfTheSweepHidesWhetherTheRepairCameDuringTheLoss`, which was not run without the fix. For the rest, `orWhetherAnOlderFaultHadLostOnlyAPartOfThePackets`, seen to fail.

**Cost.** A second search for a loss whose beginning is unknown, on swept switches; not measured. Some such answers are incomplete. The rule for the rest made 128 of those 384 incomplete, though most had the right causes, which they still name. Replaying the older causes alone could tell some of them apart; that was not built.
