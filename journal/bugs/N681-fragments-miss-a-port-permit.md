# N681: no_fault while a flow drops every fragment of the asked port

**Found by** a model testing the adapters on Open vSwitch.

**How it showed.** Under a permit for UDP 5060 above a UDP deny, 16 of 16 datagrams of 3,000 bytes were lost.

**Cause.** The switch matches a fragment as port 0, and no probe is fragmented.

**Fix.** `ProbeReach.lostFragments`: if a flow table loses the UDP ports that no flow names, `no_fault` for one port is incomplete.

**Test.** `ProbeCoverageTest.aFlowForAPortDoesNotLetItsFragmentsPass`.

**Cost.** Behind such an allow-list, a question about a port needs `--protocol tcp` to be complete. TCP is taken not to be fragmented.

**Not taken.** A selective entry from the adapter would have made every question through that switch incomplete.
