# N6686: a confirmed undo ignored a new firewall rule

**Found by** a model that tried changes on real FRR 8.4.4 routers, with pings as the truth. During an outage by a discard, the far leaf got a rule that dropped the same packets. The discard's undo was confirmed.

**Cause.** Replay does not see a kernel's entries.

**Fix.** As for [N6103](N6103-undo-beside-a-new-password.md): a new entry that could stop the pair's packets withholds the confirmation.

**Test.** `BeyondTheRulesTest.norOnceANewRuleOfAKernelMay`.
