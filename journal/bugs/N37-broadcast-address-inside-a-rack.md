# N37: a second mask on a gateway cut off a server unseen

**Found by** a model making new faults on real routers.

**How it showed.** A gateway had its address as both /24 and /25, so the server at .127 got nothing. The answer was a complete `no_fault`.

**Cause.** Every broadcast or anycast route of the kernel's own was taken as usual.

**Fix.** One is usual only at a rack's first or last address. Elsewhere it is selective, so the answer is incomplete and quotes it.

**Test.** A row of `KernelListingTest.anythingElseIsSelective`, which failed before.

**Cost.** A rack that is made of several subnets but listed as one prefix gets incomplete answers. It did before, for its second gateway.
