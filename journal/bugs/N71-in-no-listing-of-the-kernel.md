# N71: a fault that spares the probes and is in no listing

**Found by** a model reading the manual for wrong answers that it excuses.

**How it shows.** Another machine answers for a server's address, a BPF program on `tcx` or netfilter drops some hosts' packets, a switch's chip differs from its kernel, or an entry comes and goes between two looks. The probes arrive, nothing is selective, and `no_fault` is complete. Only the first has a test, on a listing. None was made on a real switch.

**Cause.** The adapter reads what `nft`, `ip`, `tc` and `bridge` list, once a second.

**Fix, in part.** `FormerNeighbours` notices an address that passes from a reachable machine to another, and makes it selective for a minute. So two machines that fight over an address keep the answer incomplete. So does a rightful failover, in the windows that hold it. Doubting the address for good would end `no_fault` in any rack where machines move.

**Why the rest stays.** A wrongly learned neighbour is listed just as a right one is, and nothing records a server's true Ethernet address. The others need new sources: `bpftool`, a vendor's interface, or netlink's events. None was tried. The answer reads "No fault seen", and says that it rests on probes.

**Tests.** `KernelListingTest.anAddressThatIsTakenFromAMachineWhichJustAnsweredIsSelectiveForAMinute`, and `KernelListingTest.aServersAddressThatAnotherMachineAnsweredForIsSelective`, expected to fail.

**Since then.** See [what adapters cannot see](what-adapters-cannot-see.md), which supersedes the above.

**No fix is possible.** In one history a neighbour has the wrong Ethernet address. In the other that same address is the server's. Nothing records the true one, so the listings and the probes are equal. One answer must serve both. To call it incomplete would leave every healthy fabric incomplete for ever. "No fault seen", with what it takes on trust in `context.assumed`, is true of both.
So this is an assumption in the manual, and no longer a known issue. `KernelListingTest.aNeighbourThatWasWronglyLearnedBeforeTheFirstListingIsSelective` stays, and is expected to fail.
