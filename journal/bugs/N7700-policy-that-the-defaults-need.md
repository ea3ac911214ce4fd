# N7700: `check` passed the removal of a policy that FRR's defaults need

**Found by** a model that read the rules for what FRR might do otherwise, and tried it on FRR 8.4.4. A leaf's file had no `frr defaults` line. Its outbound route-map was taken off, `check` passed, and 128 of 384 pings were lost.

**Cause.** FRR then wants a policy on every eBGP session, unless it was started with another profile. The rules let routes pass where they do not know.

**Fix.** A change that leaves a session with no policy in such a file is exit 3. The file cannot say how the daemon was started, so the rules for blame stay as they are.

**Test.** `CheckLimitsTest.whatAChangeReachesBeyondTheRulesIsNamed`.
