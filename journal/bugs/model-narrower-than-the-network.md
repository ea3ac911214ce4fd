# The model is narrower than the network

W195, W196, W197, W198, N94, N95. Each gave a complete, false answer or refused a fair question, because the
trace read the fields that it knew and passed over the rest.

**Rule: a field or a second attachment that could change forwarding is modelled, or makes the answer incomplete.**

| Id | What was passed over | Now | Test |
|---|---|---|---|
| W197 | A permit's protocol. A traced packet stood for TCP, and 300 lines traced again for each other protocol | The protocol is a header field | `EntryFieldsTest`, `TraceAgreementTest` |
| W196 | A route's `vrf` | Entries of other VRFs are not met | `EntryFieldsTest` |
| N95 | A rack's second switch, which the inventory file refused | `attachment`. If it is not listed, a subnet of the rack on another switch is doubted unless probes are lost | `DualHomingTest`, `InventoryTest`, `RackAddressesTest` |
| W195 | A `rack` tuple that replaced another | Both are traced while the former switch has the rack attached. The records cannot say whether it moved, so the answer is incomplete | `DualHomingTest` |
| W198 | That one rack's prefix can hold another's | The longest prefix wins | `RackAddressesTest` |
| N94 | That a switch may bridge a rack and not route it | Incomplete unless probes are lost. Tunnels are not modelled | `RackAddressesTest` |
| Not yet met | Any other field | Incomplete, with the field's name | `EntryFieldsTest` |

## Found on the way

- Resolving addresses alone would have made W198 worse. With the outside attached as `0.0.0.0/0`, a rack whose route is
  withdrawn falls to the default route, and the edge "delivers" its packets: a complete `no_fault` for a blackhole. And
  `why 1 99` traced every inside rack as part of the outside.
- Leaving out other VRFs alone would have broken a fabric that keeps *all* its racks in one named VRF, which was answered
  rightly by luck: it would have had no route anywhere. So a switch whose routes to the source are all in another VRF is doubted.
- With both of a rack's switches dead, only the first death was named. Each failing branch now cites all of them.
- On real FRR, a blackhole on one of a rack's two leaves also blamed that leaf's old `network` line, since undoing it sends
  everything to the other leaf. Such a line is now a cause only if the loss came with it. For a fault further upstream, on a
  switch that leads only to one leaf, it is still named.
- `forwardsAlike` compared declared fields only, so an entry that changed only its `only_protocol` began no new phase.

## Left

- An unknown field is seen only on an entry that a trace reads, which it finds by `src` and `dst`. A field that negates those is missed.
- A failed cable between a rack and one of its FRR switches is in no table, so that switch keeps its share. The answer is incomplete, and does not name the port.
- Packets are taken to enter in equal shares. A host that uses one switch as a standby does not do that, and only counts show it.
