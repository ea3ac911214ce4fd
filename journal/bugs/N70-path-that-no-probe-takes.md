# N70: a fault on a path that no probe is hashed to

**Found by** a model looking for ways in which the tests on real routers can fail by chance.

**How it shows.** Linux and Open vSwitch hash UDP by its addresses, and four addresses at each end make twelve flows. A fault that the tables do not show is missed if none takes its path: 1 time in 4,096 on two paths, 3 in 100 on four, and 46 in 100 on sixteen. The answer is a complete `no_fault`. These are computed, and were not measured.

**Cause.** Every next hop of a group counted as probed.

**Fix, in part.** The inventory's record says whether probes are hashed by their addresses. If so, `HashOdds` gives for each next hop the chance that none takes it, and above 1 in 20 the answer is incomplete and asks for more addresses. That limit is the manual's old advice of four addresses for four paths.

**What is left.** The chance below that limit. No record says which path a probe took, and Linux draws its hash at boot. A lower limit would only move the line, and leave the documented set-up incomplete.

**Tests.** `BlindSpotsTest.probesThatAreHashedByTheirAddressesMustBeEnoughForThePaths`, which failed before, and the one after it, which is expected to fail.

**Cost.** A pair with over four paths needs more addresses, or `hash=ports`, for a complete `no_fault`. A new optional value field, `by_addresses`.

**Since then.** See [what adapters cannot see](what-adapters-cannot-see.md), which supersedes the above.

**Traces.** This was once said to have no fix, since no record had a probe's path. Probes now trace their flows. Once every flow has been traced from end to end, with no change of the pair's paths since, `TracedLinks` names each link that none crosses, and the answer is incomplete.
`ProbeCoverageTest.aLinkThatNoTraceCrossesIsNamed` shows it. It costs an answer that rests on probes up to three more reads.

**What is left of that.** Open vSwitch answers no trace, nor does a router that hides its address. A window that begins after the last round of traces did is not checked, and parallel cables look alike. Then a dead path that no probe takes leaves the records of a sound one, and the answer states the odds.
`ProbeCoverageTest.noPathIsLeftToChance` stays, and is expected to fail.
