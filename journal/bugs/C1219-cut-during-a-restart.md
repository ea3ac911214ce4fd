# C1219: a cut during a restart let a replaced adapter take the fabric back

**Found by** a model testing the clients and connectors.

**How it showed.** The cut began just after the check for a takeover. When it ended, the replacement stopped for good.

**Cause.** Each version of the inventory had a new agent, whose first claims insist. No check beforehand, such as C1040's, can close that window.

**Fix.** A process keeps one agent, and opens every device with `resume`, so the cluster itself refuses the claim. That covers kernels and probes too.

**Rejected.** Handing the incarnations' numbers to a new agent. A claim that was unanswered when the old one closed would look like a rival's.

**Test.** `RunningAdapterTest.anAdapterBeginsAgainUnlessItWasReplacedInBetween`.

**Cost.** None.
