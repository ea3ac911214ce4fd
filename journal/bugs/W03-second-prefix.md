# W03: only a rack's least prefix was traced

**Found by** a model reviewing release 0.1.0.

**How it showed.** A blackhole on its second /24, or on its IPv6, was `no_fault`.

**Cause.** One pair of prefixes stood for the racks. Later code traced them all, but IPv6 only where there was no IPv4, and named the causes on one pair only.

**Fix.** Both families are traced. Causes are sought on each pair of prefixes that loses packets, and joined (`Findings.and`). `loss.headers` says which prefixes are hit. Counts are compared with all the racks' prefixes, also in a question about one address.

**Test.** `SpellsTest.bothAddressFamiliesAreTracedAndEachKeepsItsCause`, `FeedsTest.aFaultOnARacksSecondPrefixIsFound`.

**Cost.** A dual-stack pair takes two traces; not measured. IPv6 prefixes that were listed and not routed then showed as loss: see [W63](W63-unrouted-ipv6-is-unexplained.md).
