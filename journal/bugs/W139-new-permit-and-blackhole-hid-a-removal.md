# W139: a new permit and a blackhole hid a removed permit

**Found by** a model testing the answers.

**How it showed.** A permit went, an unused one came, and then a blackhole. The answer named the default deny and the blackhole, from the first record.

**Cause.** The blackhole shut the new port again, and such a port joined the standing loss only if no new entry lost packets at the end.

**Fix.** It joins if each new entry would still have a loss of its own. A new deny of just that port still cannot vanish.

**Tests.** `MixedFiltersTest.aNewPermitAndABlackholeHideNoRemoval`, seen to fail without the fix.

**Cost.** None measured.
