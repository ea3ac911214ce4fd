# N7211: `check` passed a discard that made FRR refuse every static route

**Found by** a model that tested the fixes of `check` on FRR 8.4.4. A prefix of no rack had a next hop, and got a discard too. A summary that rested on another static route went, and all 16 pings were lost.

**Cause.** FRR refuses such a pair, and a file's static routes with it.

**Fix.** While a file has such a pair, an edit of its static routes is exit 3.

**Test.** `CheckLimitsTest.whatAChangeReachesBeyondTheRulesIsNamed`.
