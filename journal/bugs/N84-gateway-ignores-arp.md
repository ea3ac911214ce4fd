# N84: a gateway that ignored ARP was a complete `no_fault`

**Found by** a model testing real FRR routers, with `arp_ignore=8` on a rack's interface.

It is the same bug as [N78](N78-gateway-that-answers-no-arp.md), whose file has the cause, the fix, the test and the cost. Another model ran this case on the fix, and it held.
