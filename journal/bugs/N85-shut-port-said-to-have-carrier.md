# N85: a shut port was said to have carrier

**Found by** a model testing real Open vSwitch.

**How it showed.** After `ip link set PORT down`, the right link was named with "the port has carrier, but BFD, CFM or LACP finds it dead".

**Cause.** The switch says that a port is not live just before it says that it is down, and only the first was recorded.

**What was tried.** Passing over the first message within a round, and recording `port_down` again without the remark. That ended the remark, and brought [N91](N91-bounced-port-stayed-down.md), a complete wrong answer, so it was undone. A fix must also record the way back from down to suspected, and doubt the loss from then on.

**Test.** `OriginsTest.thatIsNoLongerAGuessOnceThePortIsShut`, expected to fail.

**Since then.** See [what adapters cannot see](what-adapters-cannot-see.md), which supersedes the above.
