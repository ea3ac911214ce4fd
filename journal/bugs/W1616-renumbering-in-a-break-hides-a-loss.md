# W1616: a rack that comes back under another number hides a loss in its break

**Found by** a model testing the fixes of answers. 183c517 has it too.

**How it shows.** A rack is unlisted from second 10 to 30, stays attached, and is listed again under another number. Asked by address from second 2 to 45, a deny from 15 to 25 gives a complete `no_fault`.
The answer's window begins at 30, so it is true of the window that it states, and not of the one that was asked. With `--until` at 28 the deny is named.

**Cause.** `UnlistedTimes` leaves the address with the old number until the new listing. `RackEnds` then takes that for another rack, and starts the window at the handover, as [the docs](../../docs/diagnosis.md#the-window) say.

**Fix.** If the old and the new number have the same prefix on the same switch, a `no_fault` must hold under both. `Why` asks again about the time before the new number, and gives that answer, with its own window, if it is anything else.

**Not chosen.** To give the break to the new number. That would compare its paths with counts that are kept under the old one, and still leave out a loss from before the break.

**What the first version lacked.** It also asked about a time when the other rack was not yet listed, so a sound `no_fault` became `unknown`.

**Tests.** `InventoryChangesTest.butANewNumberHidesNoLossFromTheBreakOrBeforeIt`, which failed before, and the three after it.

**Cost.** A second diagnosis for such a window, without the index.
