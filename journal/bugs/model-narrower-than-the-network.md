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
  everything to the other leaf. Such a line is now a cause only if the loss came with it.
- `forwardsAlike` compared declared fields only, so an entry that changed only its `only_protocol` began no new phase.

## A second look

A model that wrote none of it asked about 61 hand-made histories on a real node, 50 of them also on the release, and made nine
states of a real FRR fabric of three tiers with a rack on two leaves. Protocols, nested racks and `impact` held.

| Found | Now |
|---|---|
| On FRR, a blackhole above one leaf also blamed that leaf's old `network` line, complete and confirmed | An old line for a switch of the destination is plumbing if its undo only steers packets to another |
| On FRR, with the cable to one leaf down, a total loss behind the other was a complete "half". The doubt looked only at the switch where the *lost* packets entered | A source's switch with unseen parts and no subnet in the rack puts a partial share in doubt. Giving it no share would be a guess: a removed gateway address looks the same |
| An `attachment` for half of a prefix, with `"1"` for 1, or without `switch`, was dropped: a complete `no_fault` | Named, and incomplete. The number in quotes costs one more select for each rack, in the same batch |
| Leaving out other VRFs broke four answers that the release got right by luck: a transit switch wholly in one VRF became a complete `no_route`, and a fault was missed where the `vrf` was on the arriving `link`, on the source's `attached`, or on a subnet under a default one. The rules read only the ways *out* of a switch | Where entries of another VRF are met, the ways in are read too. Comparing all routes back by length was dropped: a tenant with the same prefix would doubt every switch that has only a default route |
| `vrf` of `Default` or 0 was another VRF | It is the default |
| By accident, and in the release too: a static route that is deployed a second after it is saved had a second cause, the end of the adapter's `route_missing` | A tuple of no origin that came and went while the change was on its way is no cause |

On data that the release's `demo`, `lab ovs` and `lab frr` had stored, 15 of 15 questions got the same verdict, causes, gaps, share and beginning from both versions.

An unknown field on an entry for another port also makes an answer incomplete. That looked needless and is not: the field may be the end of a range.

## Left

- An unknown field is seen only on an entry that a trace reads, which it finds by `src` and `dst`. A field that negates those is missed.
- A failed cable between a rack and one of its FRR switches is in no table, so that switch keeps its share. A partial loss is then incomplete.
- Packets are taken to enter in equal shares. A host that uses one switch as a standby does not do that, and only counts show it.

## An attachment with its rack in its value (W251)

It was never found, as attachments were selected by key. Now each question reads all the attachments once, and one of its own racks' that is
miswritten makes it incomplete (`DualHomingTest`). The search for a working flow still selects by key.

| Option | Outcome |
|---|---|
| Refuse it on the way in, as `TableKeys` does for entries | Not built. It costs questions nothing, but release 0.1.0 accepted such a tuple, so a backup or spool that holds one would be refused |
| Index the attachments that lack the key field | Not built. It changes the stored index |
| **Read them all** | A fabric with no attachments makes fewer selects. With 10,000, the median `why` on one node went from 66, 35 and 28 ms to 115, 80 and 49 ms |

Those are three rounds of 100 questions on a warming JVM, one run of each version, on two shared cores. So a large fabric with every rack on two
switches pays about 20 ms a question. The index is the way to win that back, when the stored format next changes.
