# W05: a restart invented an outage, or blamed a harmless change

**Found by** a model reviewing release 0.1.0.

**How it showed.** A half-restated switch was an outage, and a half-restated repository blamed a deploy. A loss after a restart was dated from an earlier one that had been
repaired. A removal before a restart was forgotten, and a tuple that went with one gave `never_worked`.

**Cause.** A new incarnation was no hole unless its writer stated a gap. `Onset` looked only at the last of two adjoining holes. A select reads one incarnation.

**Fix.**

- A restart is a gap until `restated`.
- For a writer that never says so, `Coverage` carries an empty hole at the restart. `Restarts` widens it for each read, until every key that the read found before is recorded again or removed.
- `Onset` joins adjoining gaps. A loss that is at other sites after a gap has no known beginning.
- A pair that was delivered before a gap is never `never_worked`.
- Removals across a restart are the work of `Continuity`: see N04.

**Test.** `UnknownTimeTest.aRestartThatIsNeverSaidToBeOverHidesNoFaultWhileItRestates` and `twoLossesOnEitherSideOfARestartAreNotOne`, `FeedsTest.aRestartIsAGapAndNoOutage`, `CausesAcrossRestartsTest`.

**Cost.** One more read for each select of such a writer; not measured. If it drops a tuple at a restart, questions that read that tuple are incomplete until it sends `restated`. No format changed.

The plain way is a hole that stays open until `restated`. It would have made every listing and answer of such a writer incomplete for good, stored history included.
