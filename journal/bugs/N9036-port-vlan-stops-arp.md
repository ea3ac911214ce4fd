# N9036: a port's VLAN tag stopped ARP, and `no_fault` was complete

**Found by** a model testing Open vSwitch.

**How it showed.** IP went by explicit flows, and ARP by `NORMAL`. A rack's port got `tag=4095`, and 16 of 16 pings were lost. The probes' hosts knew each other already, so the probes arrived.

**Cause.** `NORMAL` floods within a VLAN. That setting is in the database, and OpenFlow does not tell it.

**Fix.** While a flow for ARP may flood, `PortVlans` reads `tag`, `trunks` and `vlan_mode` from `db.sock` twice a second. A port of the inventory that has one is selective, as one with `no-flood` is. So is a switch whose database cannot be read.

| Not built | Why |
|---|---|
| Call every `NORMAL` selective | Plain bridges would never have a complete `no_fault` |
| Trace a broadcast with `ofproto/trace` | It gives datapath ports, differs for healthy access ports too, and names no setting |
| Accept ports whose tags agree | It takes a model of VLANs across switches, and of what the hosts send |

**Cost.** With ARP by `NORMAL`, `no_fault` is incomplete on ports with VLANs, and over `tcp:`. Other bridges never ask the database.

**Test.** `OriginsTest.soIsAPortsVlanUntilItIsCleared`, on a real switch, which failed before.
