# W7000: a complete `incidents` left out silent loss on 51 racks

**Found by** a model testing the lists after the first fixes. The switches sent no `transit` counts, which are optional. `why` and `losses` showed half of a pair's packets lost.

**Cause.** That of [W6648](W6648-bad-cable-in-a-long-window.md).

**Fix.** The same, for up to 512 rack prefixes.

**What is left.** A larger fabric's list still goes by the switches' own counts. Summing a million active pairs every 5 s would hold up every page, and calling each such list incomplete would make the word useless. Sums by bucket that the recorders keep as counts arrive would end it.

**Test.** `WideIncidentsTest.lossThatNoSwitchCountsIsListed`, and `norIsItLeftOutWithOver512Prefixes`, which is expected to fail.
