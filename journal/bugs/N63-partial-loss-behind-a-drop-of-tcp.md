# N63: a partial loss behind a drop of TCP read as a loss of all packets

**Found by** a model testing the fixes on real networks.

**How it showed.** A leaf dropped TCP, and one of two spines all IP. Half of the pings arrived. The answer named both lines, but gave a loss of all packets at the leaf, and an unexplained loss beside it.

**Cause.** [N46](N46-only-tcp-said-to-be-lost.md) took any fault behind the deny to lose all of the other protocols. Lost probes were compared only with the trace that ends at the deny.

**Fix.** Headers of which some path still delivers the other protocols are listed as such, and the place of their loss is named too. Probes that pass a deny of another protocol are compared with traces of their own (`ProtocolLosses`). The first attempt traced once for each phase, and failed on real switches: a fault that comes behind the deny begins no phase.

**Test.** `BlindSpotsTest.aFaultOnOnePathBehindADenyOfOneProtocolTakesAPartOfTheOthersAndOfTheProbes`, written with the fix. Only the finder's script was seen to fail.

**Cost.** One more trace for each state of the tables, up to 2,000, if such a deny covers the probes' addresses and port. The share is still that of the protocol that is stopped first.
