# K18: a fault behind a standby switch is a complete loss

**Found by** a model reading the manual's caveats.

**How it showed.** Half of the packets were said to be lost while all arrived.

**Cause.** A trace enters at each of a rack's switches in equal shares.

**Fix.** On adapters, a loss that no probe shows is incomplete if the same packets arrive from another of the source's switches (`RackWiring`).

**Test.** `DualHomedRackTest`.

**Cost.** So is a true loss at one of two active switches, unless probes are lost. For switches that link the agent, `attachment` still means equal shares.
