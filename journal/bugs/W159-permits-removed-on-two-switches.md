# W159: permits that were removed on two switches were not named

**Found by** a model testing the answers.

**How it showed.** One commit removed two permits from the allow-lists of two switches, side by side or in a row. The complete answer confirmed the two default denies alone, and each removal's `impact` was empty.

**Cause.** The search for what began a loss ran only if one old line ended it. It also needed each undo to save some headers on every path, which here takes two.

**Fix.** It runs whenever no proof undoes only changes that began the loss. An undo is also a step if it lets more headers past the deny, and loses no others.

**Test.** `AllowListTest.soAreThoseOfTwoSwitches`, seen to fail first.

**Cost.** A few more replays where a set of old lines ends a loss.
