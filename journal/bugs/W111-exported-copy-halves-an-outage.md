# W111: a cluster that had recorded a swept export called a total outage half

**Found by** a model checking the promises.

**How it showed.** Both ways to a rack with two prefixes had been down for 20 days. The copy's complete answer had one prefix, and the other under `earlier`.

**Cause.** The walk back that finds standing loss crossed the expired stretch, and came to the fabric's first microseconds, when only one prefix was listed and had no route yet. The source has no records from before its floor, so its walk ends there.

**Fix.** That of [W108](W108-sweep-drops-a-cause.md).

**Tests.** W108's, and the finder's script, which failed before the fix.

**Cost.** As W108.
