# N7059: "no fault" for UDP while its IPv6 fragments were dropped

**Found by** a model testing Open vSwitch with probes.

**How it showed.** A leaf permitted UDP, TCP and ICMP over IPv6, and dropped the rest. Large datagrams were lost, and `why --protocol udp` was a complete `no_fault`.

**Cause.** Open vSwitch gives later IPv6 fragments the protocol 44. The check knew only that a fragment has no port.

**Fix.** It also doubts flows that lose protocol 44.

**Test.** `ProbeCoverageTest.norDoesAFlowForUdpInIpv6`.
