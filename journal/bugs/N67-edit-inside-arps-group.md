# N67: an edit inside a group that ARP goes by went unseen

**Found by** a model fixing [N60](N60-flooded-arp-loses-a-port.md), by reading.

**How it showed.** A bucket with two outputs got another port, and nothing was recorded. So probes whose hosts knew their neighbours spoke for ARP at once. The test showed the same for a group behind a group, a bucket's VLAN or Ethernet address, and the VLAN that a flow sets.

**Cause.** A change was noticed only in what is modelled.

**Fix.** Each group that an ARP flow can reach is a part of ARP's way, with a checksum of all that the switch says of it. An ARP flow's unmodelled actions have one too.

**Tests.** `OriginsTest.soIsAnyEditInAGroupThatItCanReach` and the one after it, on a real switch. All six cases failed before.

**Cost.** A harmless edit to such a group leaves `no_fault` incomplete for a minute. So does the first start of this adapter after an older one.
