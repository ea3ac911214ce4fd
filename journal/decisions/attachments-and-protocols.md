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
