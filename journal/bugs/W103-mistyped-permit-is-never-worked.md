# W103: a mistyped permit above a default deny was `never_worked`

**Found by** a model testing the answers.

**How it showed.** An edit changed a permit's port from 443 to 433. The complete answer confirmed the default deny alone. So it did if a permit was removed, and another added later.

**Cause.** Standing loss was split off only if it had once been the only loss. Port 433 was lost before the edit and 443 after it, so there was no such moment.

**Fix.** Failing such a moment, the standing loss takes in what the same entries lost before and have let through since. A port that was shut again counts only if all else is as it was too, as after a typo is mended.

**Tests.** `AllowListTest.aMistypedPermitIsNamed`, `aLaterPermitForAnotherPortHidesNoRemoval`, both seen to fail without the fix, and `onceItIsMendedItsOutageIsListed`.

**Cost.** If a permit is moved to another port and back, the loss is taken to be that of the first port in between.
