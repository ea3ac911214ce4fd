# N7050: "no fault" while IPv6 neighbour discovery was dropped

**Found by** a model testing the adapters on Open vSwitch.

**How it showed.** The flows for `ff02::/16` were deleted. A minute later the answer was a complete `no_fault`, with 16 of 16 pings lost.

**Cause.** A change to discovery counted as tried after a minute. But a host confirms an IPv6 neighbour that it knows by unicast, which takes other flows.

**Fix.** `Solicitations` records a selective entry while a way that passed them is gone, or a flow drops them.

**Test.** `BelowIpTest`. Its case for what is left is expected to fail.

**Cost.** After a deliberate change of that way, IPv6 answers are incomplete until the adapter is restarted.

**Before the adapter started.** A flow that passes ARP from a port shows that its hosts look their neighbours up. So if an IPv6 rack's port has one, and no flow could pass its solicitations, that is a selective entry too.
It costs the complete "no fault" for IPv6 of a rack that uses ARP beside fixed IPv6 neighbours. It was tested on flows' text, and not on Open vSwitch.

**What is left.** The same without ARP, or on a switch further in. Those flows are also those of a sound fabric whose hosts are told their neighbours, so doubting them would leave its every answer incomplete. The answer states ARP as assumed.
