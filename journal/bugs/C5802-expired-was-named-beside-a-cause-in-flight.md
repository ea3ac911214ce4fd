# C5802: an expired past was named beside a cause in flight

**Found by** the `expiry` check of the promise trial `retention`.

**How it showed.** A `why` about a loss 0.7 s old had no cause, since the app's record behind the losing entry was in flight. It also called another app `expired`, which tells the operator that asking again is useless.

**Cause.** With no proof, `MissingData` asks for the whole past of every device that a lead consulted. That includes any app whose rules could derive such an entry, and its old records had been swept. The code dates from 8ec53796.

**Fix.** While no cause is proven and an ancestor of a failing branch is in flight, the expired past of a device that a lead or a failed replay consulted is not named.
The ancestor keeps the answer incomplete. An ancestor that has itself expired is still named.

**Test.** `AwaitedAncestorTest` fails without the fix. It covers the leads, and no test covers the failed replays.
