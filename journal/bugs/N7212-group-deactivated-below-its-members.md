# N7212: `check` passed a group that was deactivated below its members' `activate`

**Found by** a model that tested the fixes of `check` on FRR 8.4.4. All 16 pings were lost. Above those lines it was harmless.

**Cause.** The rules let a member's own setting win. In FRR the later line does.

**Fix.** A change that makes a group and a member disagree on it is exit 3.

**Test.** `CheckLimitsTest.whatAChangeReachesBeyondTheRulesIsNamed`.
