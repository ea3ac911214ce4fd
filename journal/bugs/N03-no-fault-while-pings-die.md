# "No fault" while every ping died

**Found by** a model reviewing release 0.1.0.

**How it showed.** ARP, Ethernet addresses, spanning tree, kernel tables, firewalls and MTUs stopped every ping, and `why` gave a complete `no_fault`.

**Cause.** Tables that deliver were taken for proof of delivery.

**Fix.** Adapters record what they do not see. `no_fault`, and the end of a fault, are then complete only where probes arrived, and only for the ways
and the time that they crossed. [probes.md](../decisions/probes.md) has the design. N22 to N30 closed the holes that testing it showed.

**Tests.** `BlindSpotsTest`, and real cases 09 to 23 in `RealCasesTest`.

**Cost.** Without probes and `adapter kernel`, every healthy pair on real switches is incomplete.

**Left, and since fixed as N33.** A window that began before the probes were first started was judged by the time since.
