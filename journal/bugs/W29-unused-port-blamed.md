# W29: a deny on an unused port was blamed for an outage

**Found by** a model testing on-call work.

**How it showed.** A confirmed `never_worked` named the line against telnet, if another line dropped on the same switch, the question named a host, or the window held few packets.

**Cause.** A switch counts denied packets without saying by which entry, and all were credited to each. Only questions about whole pairs looked for unused ports, and only in the window's own counts.

**Fix.** `UnusedPorts` keeps the evidence by which other denies were on the switch. A drop is put down to one of those if plenty of packets passed without it. It looks back up to a day, and serves questions about hosts.

**Test.** `SpellsTest.anUnusedPortIsNotBlamedForAnotherLinesDrops` and `trafficBeforeAShortWindowShowsThatAPortIsUnused`.

**Cost.** Up to three more traces and reads of counts, while a shut port is undecided; not measured.
