# W784: a line that was narrowed two seconds later was taken for the cause

**Found by** a model testing rules and citations.

**How it showed.** A /16 line gave an entry for each /24, and was then narrowed to one of them. `explain` of that entry was complete with the later version alone.

**Cause.** One equal value counted as proof, though a rule may expand what it reads.

**Fix.** A value overrules the clocks' version only if that cannot have given it (`NearbyEdits.prevails`): the prefixes are disjoint, order agrees, the entry had copied the old value and has given it up, or the value is no part of the entry's key and the old version is too old to have set anything off. Otherwise the two are rivals.

**Tests.** `QuickEditsTest.aLineThatIsLaterNarrowedToTheEntrysValueIsNotTakenForItsCause`, and `butALineForAnotherRackCannotBeIt`.

**Cost.** With a slow clock, an edit of a name or number that is part of the entry's key now leaves the answer incomplete.

**What failed, and what is left.** Asking for the same field name failed `SkewedClocksTest.orIfOnlyTheEditSaysWhatTheEntrySays`. An answer that is given before the later edit exists is complete and right, and is incomplete once it does. Waiting until the cited device's mark is 3 s past each citation would make every fresh answer incomplete, which `QuickEditsTest` forbids.
