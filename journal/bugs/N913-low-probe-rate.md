# N913: ten probes give a complete no_fault

**Found by** a model testing the adapters on FRR.

**How it showed.** With `--rate 1`, 5 of 6 windows of 10 s inside an outage were a complete `no_fault`.

**Cause.** The odds went by the inventory's addresses, as if each pair of them had sent a probe of each size.

**Fix.** They now include the chance that a flow sent a probe of full size in the window, also with `hash=ports`.

**Test.** `ProbeCoverageTest.enoughMustHaveBeenSentInTheWindow`.

**Cost.** Four addresses and two paths need 72 probes: over a minute at the lowest rate.
