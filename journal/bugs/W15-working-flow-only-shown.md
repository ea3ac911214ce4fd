# The working flow was only displayed

**Found by** a model reviewing release 0.1.0.

**How it showed.** A permit that saved the named working flow, and was too narrow for the failing one, was not named.

**Cause.** Nothing used the working flow. [The differential](../decisions/differential.md) then aligned the two paths, but the search for a narrow line
still looked only at the pair's own packets, and did not use that comparison.

**Fix.** `NarrowMatch` takes its entries from `TreeComparison`, against the named flow and the pair's other packets.

**Tests.** `DifferentialTest.onlyTheComparisonFindsAPermitThatSavesTheNamedFlowAndIsTooNarrow` breaks the comparison, and sees that cause
go.

**Cost.** None known.

A neighbour that diagnosis picked itself is not used for this: that its rack has a permit does not say that the failing one should.
