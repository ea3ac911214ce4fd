# W1560: a harmless deny halved the share of a real outage

**Found by** a model testing the fix of [W1500](W1500-idle-deny-after-an-outage-is-the-cause.md), which caused it.

**How it showed.** A link failed, and later a line shut an unused port. Without recorded packets the share was 0.25, `predicted`, where the counts showed 0.5. It showed in 17 of 112 histories.

**Cause.** Once the port was unused, all its outages were, the link's too. The link's loss was then "any port but 23", which the counter cannot tell from the whole.

**Fix.** An outage of an unused class stays a fault if no routine entry began or has taken over all of it, and it may have lost packets. The class's own filters stay out of its places and causes.

**Test.** `IdleDenyBesideFaultsTest`: four cases of `itLeavesTheShareOfALinkFailure` and `itDoesNotDisplaceAnOutageThatIsOver` failed before. The finder's script passes, in both forms.

**Cost.** None seen.

**What failed.** The first half alone. A deny that stayed, behind the failed link, was a second cause again.
