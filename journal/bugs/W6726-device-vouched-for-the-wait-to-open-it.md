# W6726: a Java device vouched for the wait to open it

**Found by** a model testing the agent, the adapters and the Python module.

**How it showed.** The first `device()` waited 12 s for the recorders. A complete `unexplained` about packets that were delivered in that time.

**Cause.** An incarnation is dated when it is asked for, and its counts were marked from then.

**Fix.** The time from the beginning to the start of counting is a gap.

**Test.** `HandedOverTest.theWaitToOpenADeviceIsAGapInItsCounts`, and the one after it.

**Cost.** A first count gets 0.3 s of grace, so a program that begins to count that late without `countFrom` can still miss that much.
