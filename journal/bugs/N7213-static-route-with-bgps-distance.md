# N7213: `check` passed a static route with BGP's distance

**Found by** a model that tested the fixes of `check` on FRR 8.4.4. All 16 pings were lost.

**Cause.** It is the first half of [N7702](N7702-routes-that-tie.md), found a second time.

**Fix.** The same.

**Test.** `CheckLimitsTest.whatAChangeReachesBeyondTheRulesIsNamed`.
