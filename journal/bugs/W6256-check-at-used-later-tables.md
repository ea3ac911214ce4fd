# W6256: `check --at` used a later state

**Found by** a model that tried changes on real FRR 8.4.4 routers, with pings as the truth. Asked about a moment under 6 s ago, on 64 devices, it found nothing new in a discard that had been deployed since.

**Cause.** `IncidentSearch` lent its kept tables to any question near the present.

**Fix.** Only a check with no `--at` may borrow later tables.

**Test.** `SwitchClassesTest.aCheckOfAMomentAgoIsNotLaidOverTheKeptTables`.

**Cost.** Such a check reads the tables anew.
