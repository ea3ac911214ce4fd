# N38: a server's port on the rack's bridge was shut unseen

**Found by** a model making new faults on real routers.

**How it showed.** The gateway was a Linux bridge with a port for each server. One port was shut, and `why` about that very server was a complete `no_fault`.

**Cause.** The kernel's listing looked at no bridge port, and the probe's host is on another.

**Fix.** On a bridge with several ports, one is selective unless it is forwarding and has the commonest MTU, VLANs and options. The rule compares the ports, so it needs no list of harmful settings. A port without a carrier counts too, since nothing tells an unused port from a pulled cable.

**Test.** `KernelListingTest.aBridgesPortIsSelectiveUnlessItForwardsLikeTheOthers`, and the finder's script with a shut port and with learning off. VLANs are tested only on a listing, as the test machine's kernel cannot filter them.

**Cost.** A bridge with unused ports makes `no_fault` incomplete until they are named with `--harmless`. Each listing runs two more commands.
