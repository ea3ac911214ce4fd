# N910: probes that enter at one of a rack's switches speak for the other

**Found by** a model testing the adapters on FRR.

**How it showed.** A complete `no_fault` with 8 of 16 hosts cut off behind the second leaf.

**Cause.** Every traced way counted as probed, from every source switch.

**Fix.** No record says where probes enter, so `no_fault` from a rack on several switches is incomplete, and names them.

**Test.** `ProbeCoverageTest.theyMayAllEnterAtOneOfARacksTwoSwitches`.

**Cost.** On adapters, such a source never gets a complete `no_fault`. That would take a probe for each switch, which is a feature. It is open as C956.
