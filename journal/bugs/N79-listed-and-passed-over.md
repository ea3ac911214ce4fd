# N79: four kinds of kernel entry were listed and passed over

**Found by** a model reading the kernel's listing. They were shown on listings, and not made on a router.

**How it showed.** Nothing was selective for a permanent or externally learned next hop that only a part of a rack uses, a default route by source or TOS, a host pinned to the broadcast address, or a rule in a chain with a name such as `web:old`.

**Cause.** A next hop counted only if it had failed, `default` is no prefix, any broadcast address passed for the kernel's own entry, and a chain's name was cut at the colon.

**Fix.** Each is selective. A pinned next hop is left to the probes if whole racks go by it, as on unnumbered links.

**Tests.** Three rows of `KernelListingTest.anythingElseIsSelective`, `soIsOneThatIsPinnedUnlessWholeRacksGoByItToo` and `soDoesATranslationOfARacksAddressInAChainOfAnyName`.

**Cost.** None.
