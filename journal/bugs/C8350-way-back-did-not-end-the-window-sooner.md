# C8350: a record that was a moment late left an answer incomplete

**Found by** a model reading the rewritten way back.

**How it showed.** A block reached the way back 0.4 s before a window's stated end, and its line had yet to arrive. The answer was `in_flight`, though a window that ends 0.5 s sooner needs nothing.

**Cause.** A lack shortens the window only if it says which end would avoid it. Those of the chains of triggers did not. On the way there the proof met the same record again, and did say so. The way back has no proof.

**Fix.** `Scope` takes a late device's mark for any lack that names no end, whichever step met it.

**Test.** `LateDataTest.orEndsTheWindowBeforeThatChangeIfItIsOnlyJustLate`.

**Cost.** None for an answer that lacks nothing.

**This is not why ten answers were incomplete** in [a run at half load](../runs/first-fixes-after-7e1790c.md#what-it-cost). Its output was found. All ten were about healthy pairs, at 62.40 to 62.53 s, and lacked only `inventory`, as `lagging`.
Acknowledgements had then stalled for 3.5 s, so that stream was over 3 s behind, and 7e1790c lacks it in the same way. The judge excused the other 99 for their switches, but takes "no fault" to need the switches alone. It does need the inventory, which says where the racks are. The stall is what has to go.
