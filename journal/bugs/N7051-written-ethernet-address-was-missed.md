# N7051: an Ethernet address that was written after the output was missed

**Found by** a model testing the adapters on Open vSwitch.

**How it showed.** `write_actions(output:1,set_field:…->eth_dst)` lost all of a host's pings, and the answer was a complete `no_fault`.

**Cause.** Actions were taken in the order of the text, but an action set sets its fields first.

**Fix.** The address counts wherever it stands in an action set, or in a group's bucket.

**Test.** `BelowIpTest.anActionSetWritesItsEthernetAddressBeforeItsOutput`.

**Cost.** None.
