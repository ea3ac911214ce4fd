# N69: a port or gateway that went before the kernel was listed

**Found by** a model fixing N48, N57 and N59, as what they left.

**How it shows.** A server's port is deleted, or shut and taken off its bridge, and then `adapter kernel` is started. Nothing is selective, so with probes on another port `no_fault` is complete. A changed gateway does the same until the probes' hosts ask for it again, within a minute.

**Cause.** Only the adapter's memory shows that something has gone.

**What was considered.** [N68](N68-inventory-edit-forgets-ports.md) was a part of it, and is fixed. None of these was built:

| Option | Why not |
|---|---|
| Tell a deleted port at a first start | Not possible. The listing is that of a switch which never had the server, and the inventory names no servers |
| Call every shut port selective | It would leave most switches incomplete for their spare ports, and still miss a deleted one |
| Keep the memory in a file | It covers only restarts, and takes away the way to clear a port that is gone for good |
| Count the gateways as a part of ARP's way | It would cover the gateway. Every first listing beside running probes would then be incomplete for a minute, against a wrong answer in the one minute after such an edit |

**Test.** `KernelListingTest.soDoesOneThatIsStartedAfterwards`, expected to fail.

**Since then.** See [what adapters cannot see](what-adapters-cannot-see.md), which supersedes the above.

[N1300](N1300-deleted-route-to-a-servers-port.md)'s evidence was weighed for it, and does not carry over. A neighbour on a bridge names no port, and one that has no forwarding entry is also a server that is idle or turned off.

**No fix is possible.** One switch lost a server's port before the adapter started. Another never had that port, or that server. Their listings are equal, and so are their probes and their inventory, which names no servers. One answer must serve both. To call it incomplete would leave every healthy fabric incomplete for ever. "No fault seen", with what it takes on trust in `context.assumed`, is true of both.
So this is an assumption in the manual, and no longer a known issue. `KernelListingTest.aServersPortThatWentBeforeTheFirstListingIsSelective` stays, and is expected to fail.
