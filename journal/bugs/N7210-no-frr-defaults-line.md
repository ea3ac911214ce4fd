# N7210: `check` passed a lost policy where the file had no `frr defaults`

**Found by** a model that tested the fixes of `check` on FRR 8.4.4. All 16 pings were lost.

**Cause.** It is [N7700](N7700-policy-that-the-defaults-need.md), found a second time.

**Fix.** The same.

**Test.** `CheckLimitsTest.whatAChangeReachesBeyondTheRulesIsNamed`.
