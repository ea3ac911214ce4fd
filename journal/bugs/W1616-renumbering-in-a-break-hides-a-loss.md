# W1616: a rack that comes back under another number hides a loss in its break

**Found by** a model testing the fixes of answers. **Open.** 183c517 has it too.

**How it shows.** A rack is unlisted from second 10 to 30, stays attached, and is listed again under another number. Asked by address from second 2 to 45, a deny from 15 to 25 gives a complete `no_fault`.
The answer's window begins at 30, so it is true of the window that it states, and not of the one that was asked. With `--until` at 28 the deny is named.

**Cause.** `UnlistedTimes` leaves the address with the old number until the new listing. `RackEnds` then takes that for another rack, and starts the window at the handover, as [the docs](../../docs/diagnosis.md#the-window) say.

**No fix was tried.** To give the break to the new number would compare its paths with counts that are kept under the old one. A loss from before the break would still be left out.

**Test.** `checks/known-bugs/W1616-renumbering-in-a-break-hides-a-loss.py`, which is expected to fail.
