# N66: a complete `unexplained` did not say what the adapters could not see

**Found by** a model comparing the answers to the real cases with their expected results.

**How it showed.** Where ARP, spanning tree, a firewall or an MTU stopped the probes, the answer was complete, and said that no recorded change accounts for the loss. In some cases a recorded line did, which is not modelled. Nothing said that those parts of the switches are not recorded.

**Cause.** A switch's `unseen` parts counted only against saying that packets arrive.

**Fix.** They also count against saying that nothing explains a loss. The answer is `unknown`, with the same loss and `Unmodelled` lines, and a `Not seen` line for the switches on the way. It reads "Unknown cause".

**Tests.** `BlindSpotsTest.lostProbesAreShownBesideWhatChangedAndWhatIsNotSeen`, which failed before. `RealCasesTest` no longer accepts `unexplained`, and asks for those lines.

**Cost.** Such an answer exits with 3, also after the loss has ended. Fabrics that record no `unseen` part get `unexplained` as before, for one more batch of reads.
