# N7050: "no fault" while IPv6 neighbour discovery was dropped

**Found by** a model testing the adapters on Open vSwitch.

**How it showed.** The flows for `ff02::/16` were deleted. A minute later the answer was a complete `no_fault`, with 16 of 16 pings lost.

**Cause.** A change to discovery counted as tried after a minute. But a host confirms an IPv6 neighbour that it knows by unicast, which takes other flows.

**Fix.** `Solicitations` records a selective entry while a way that passed them is gone, or a flow drops them.

**Test.** `BelowIpTest`. Its case for what is left is expected to fail.

**Cost.** After a deliberate change of that way, IPv6 answers are incomplete until the adapter is restarted.

**What is left.** A way that went before the adapter started, or last read its inventory. The switch then looks like one that never carried discovery, and the answer states ARP as assumed.
