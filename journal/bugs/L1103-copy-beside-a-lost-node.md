# L1103: an old copy was trusted once its absent peer counted as lost

**Found by** a model attacking its own fix of L986.

**How it showed.** a is known for a copy, and b, which alone has record 2, stays away for over `--replace-after`. The shard moved from b without it.

**Cause.** A disk counted as intact once all the shard's nodes were up and remembered nothing later. After the switch b is not among them.

**Fix.** A copy needs every holder, as an emptied disk does.

**Test.** `OldDiskTest.aCopyWaitsEvenForANodeThatIsLost`. It failed on my first fix, which only stopped excusing lost nodes.

**Cost.** If b is gone for good, an operator must start it empty, as `status` says.
