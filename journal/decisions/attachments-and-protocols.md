# How further switches, protocols and unknown fields enter a trace

The problem is in [the model is narrower than the network](../bugs/model-narrower-than-the-network.md). Only the
options with numbers were built; the others were dropped on reading the code that they would touch.

## A rack's further switches

| Option | Verdict |
|---|---|
| One flow class for each switch, as for each prefix | Classes weigh the same for as long as they are listed, so a dead switch would keep its share |
| A change of attachments ends the rack's listing, as a move does | My first choice, and wrong. A loss is followed back only within one listing, so an attachment added during an outage would have dated the outage (`aLossIsFollowedBackAcrossAnAttachment`) |
| **The tracer reads `attachment` as a table, and starts at several switches** | To everything above the tracer it is one more ECMP choice and one more table change. A rack that has never had one reads no such table |

An inventory writes a rack and its attachments microseconds apart, and in between the rack would have one switch. So those
recorded within 3 s of the rack are taken to be as old as it is.

It costs each question one more batch of reads: the racks' attachments, and the racks that overlap them.

## The protocol

No rule changes it, so only `packet` and `visit` carry it. A fourth header field in all 16 events would have changed every
rule, and broken other programs for `Pipeline`.

Protocol and port are not independent: ICMP has no ports. `HeaderSpace` refuses ICMP on a port, and the set algebra drops such
parts. The trap was the example packet that stands for a space. The lowest protocol that is left is ICMP, so "port 80, any
protocol" would have matched a deny of ICMP. The example is now a number that no entry can name.

Against Open vSwitch's `ofproto/trace`, with random TCP, UDP and ICMP flows and packets, 10,229 of 10,229 modelled
packets agree. Another 771 meet an unmodelled flow, and agree up to it.

The OpenFlow adapter still writes `only_protocol`. A node that has not been upgraded would ignore `protocol`, and read a drop of UDP as a drop of everything.

## Unknown fields

The released manual said that further value fields are ignored, so stored history may have any.

| Option | Verdict |
|---|---|
| Refuse the record | Loses data |
| Leave the entry out, as for an unreadable one | A route with a harmless field would read as a blackhole |
| A list of dangerous names | The bug itself |
| A prefix for harmless names, such as `x_` | History cannot be renamed |
| **Trace as before, and be incomplete until the inventory has `remark(relation, field)`** | The verdict is the released one. One record mends all of history, and is read only when such a field is met |

## A rack that is only bridged

The FRR adapter could have flagged `advertise-all-vni`. That misses static VXLAN, plain bridges and all that is already recorded,
and doubts every underlay fault of an EVPN fabric. The tables say it better: a switch with no subnet in the rack is not its gateway,
and two hosts in one subnet use none.

## What is not understood

As of f3c83a8.

Whatever could stop the packets and is not modelled makes the answer incomplete (`unmodelled`), and is named with its line.

| What | Unless |
|---|---|
| An entry with a field that is missing or [not understood](../../docs/forwarding.md#tables) | |
| An entry whose action is `unmodelled`, or a next hop that has no link and has never recorded | It takes all headers, and the pair's counted packets all arrive |
| Either of those just before a fault, since the loss may have begun there | Packets or probes were arriving |
| A part of a switch that it records as `unseen`, as FRR and Open vSwitch do | Packets arrived in the window's last 3 s, or probes did and [speak for the rest](../../docs/adapters.md#what-an-adapter-does-not-see) |
| Loss that only the counts show, on the way of such a switch | |
| Loss in the tables that probes could meet, when the last 100 all arrived | |
| Loss at a `port_down` that is `inferred` | Packets or probes were lost, or the link's other end is down too |

Such an answer may still name a [likely cause](../../docs/adapters.md#likely-causes), such as a firewall rule that came as the loss began.

On such switches a recorded fault needs no probes, unless the kernel may divert its packets. Its end does. So does a partial fault that is as old as the records, or was followed by an `unmodelled` change on its path.

An answer is [incomplete](#what-is-not-understood), and names the record, if its packets might meet:

| What | Meanwhile |
|---|---|
| An `acl`, `route`, `rejected`, `flow` or `rewrite` with a field that is missing, of the wrong type (`any` is no prefix), or a word that is not listed here | The entry is left out |
| A `member`, `outlet` or `port_down` with a field of the wrong type, such as a group's name without quotes | The entry is left out |
| Any tuple on this page with a field that is not listed here, such as `src_port`, `weight`, `mtu`, or a rack's or link's `vrf` | The field is left out |
| A switch that has the source in another VRF: by its longest `local` route there, or without one, by all its routes back | The default VRF is traced |
| An `attachment` with no `switch`, with its `rack` in quotes or in its value, or for a part of a listed prefix | It is left out |
| A partial loss, while another of the source's switches has `unseen` parts and no `local` route into the source. Its cable may have failed | It keeps its share |
| A fault on or behind a source's switch that has `unseen` parts, and no `local` route into the source, or one that holds both ends. Such packets may be bridged, as on an EVPN segment | Complete if probes are lost |
| A `wrong_rack` at such a switch, by a `local` route for exactly the rack's prefix. The rack may hang off it too | The same |

An entry with a key field in its value is refused when it is recorded. A tuple with no `action` (for `rewrite`, no `to`) and no key to find it by is taken for another relation of
the same name. Any other that lacks a field is named, and the answer is incomplete. If it lacks the field that it is looked up by, a trace does not find it, so `why` looks for it: for a `member` with no `group` on every switch of the path, and for a `link` or `attached` where packets are lost for want of one.
