# W1501: a harmless deny during a long outage was a second cause

**Found by** a model testing the fixes of answers against 8d13d32. [K56](K56-port-whose-clients-gave-up-is-unused.md)'s fix caused it.

**How it showed.** A line shut telnet on the source's switch while the destination's discarded everything. Both were named, complete and confirmed, with the symptom `acl_deny`.

**Cause and fix.** Those of [W1500](W1500-idle-deny-after-an-outage-is-the-cause.md). Here the doubt was lost because the port's outage shared its beginning with ports in use.

**Test.** `IdleDenyBesideFaultsTest.itIsNoSecondCauseOfOneThatGoesOn` failed before. The finder's script passes.

**Cost.** W1500's.
