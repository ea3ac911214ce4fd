# T08: a clean stop was reported as a crash

**Found by** a model running CI, where `NodeTest` failed in one run of four.

**How it showed.** A node that was stopped with writes in flight threw `RejectedExecutionException`.

**Cause.** `Node.close` ended the network's threads before the protocol's loop, which hands its replies to them.

**Fix.** The loop stops first.

**Test.** `NodeTest.aRoundThatEndsAfterTheServerHasStoppedIsNoCrash` holds the loop until the stop has begun.

**Cost.** None.

**What failed.** The first fix caught the exception where agents are answered. The loop also calls into its peers' connections, which it left exposed, so it was taken out again.
