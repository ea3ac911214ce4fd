# N83: a fault behind a drop of one protocol was dated from that drop

**Found by** a model testing real networks.

**How it showed.** A leaf dropped TCP, and 14 s later a spine dropped all IP. The spine's loss was dated from the first drop, with no `grew`.

**Cause.** A trace ends at the first deny, so what changes behind it begins no phase.

**Fix.** The other protocols are traced at each change (`HiddenLeak`), and a loss that a later change began behind the deny sets `grew`.

**Test.** `BlindSpotsTest.aFaultThatComesBehindADenyOfOneProtocolHasItsOwnTime`, written with the fix.

**Cost.** Beside such a deny, one more trace for each state of the tables and each protocol, up to 2,000 in a stretch.
