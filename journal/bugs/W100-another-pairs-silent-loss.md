# W100: another pair's silent loss could add a switch to a complete answer

**Found by** a model reading the manual's caveats, which admitted it.

**How it showed.** Two switches on the way lost packets of the pair's bucket, and neither matched the pair's own loss. Both were given as its places, though one may have lost none of its packets.

**Cause.** Switches count what passes through by bucket, of which there are 32. They do not record whose packets they lost.

**Fix.** No record decides it, so the answer says so. If the other places lost enough to account for all of the pair's loss, a place is still shown, but is named as `unrecorded`.

**Test.** `SilentLossEdgesTest.aSwitchThatMayHaveLostOnlyOtherPairsPacketsIsMissing`.

**Cost.** In a busy fabric, two switches on one pair's way that both lose everyone's packets give `unknown` in place of `unexplained`, with the same loss and places. A list with such a pair is incomplete.
