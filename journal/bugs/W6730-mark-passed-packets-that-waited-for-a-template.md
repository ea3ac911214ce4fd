# W6730: a Java mark passed packets that waited for their template

**Found by** a model testing the agent, the adapters and the Python module.

**How it showed.** `template()` waited for room. A complete `unexplained` about packets that were delivered, and later a gap.

**Cause.** The sealer closed seconds by the clock, while the data plane's thread stood inside the agent.

**Fix.** Every wait of 150 ms or more inside the agent holds the marks (`Waits`). See [what a mark may pass](../decisions/what-a-mark-may-pass.md).

**Test.** `HandedOverTest.noMarkPassesACallThatWaits`.

**Cost.** One thread's long `flush` or opening holds back the counts of all its agent's devices, unless the program gives a `countsWatermark`.
