# N82: a flow for a TCP port spoke for the same UDP port

**Found by** a model testing real Open vSwitch.

**How it showed.** TCP 443 was let through above a drop of all IP to some hosts. `why --port 443` gave a complete `no_fault`, while UDP 443 was lost.

**Cause.** A trace stands for TCP, and only drops said which protocol they were for.

**Fix.** A flow that passes TCP says so too. Before `no_fault`, the pair is traced again without such flows, at the window's end. If that loses packets in a new place, the answer is incomplete and says where.

**What was not done.** Calling every drop behind such a flow selective: most tables end in one that those packets never reach.

**Test.** `BlindSpotsTest.aPermitOfTcpDoesNotSpeakForOtherProtocolsThatAreLostBehindIt`.

**Cost.** One more trace for a `no_fault` that rests on probes. A question cannot name TCP alone, so one about a port on such an allow-list stays incomplete.
