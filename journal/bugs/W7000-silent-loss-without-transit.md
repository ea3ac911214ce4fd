# W7000: a complete `incidents` left out silent loss on 51 racks

**Found by** a model testing the lists after the first fixes. The switches sent no `transit` counts, which are optional. `why` and `losses` showed half of a pair's packets lost.

**Cause.** That of [W6648](W6648-bad-cable-in-a-long-window.md).

**Fix.** The same, at first for up to 512 rack prefixes only, since summing a million pairs every 5 s would hold up every page. Now [a checksum from each switch](../decisions/lists-by-classes.md#silent-loss) shows which spans need summing, at any size.

**Cost.** One more read of each switch's counts every 5 s, on a node that is polled. While a node of an earlier release serves such reads, every pair is summed.

**Test.** `WideIncidentsTest.lossThatNoSwitchCountsIsListed`, `norIsItLeftOutWithOver512Prefixes` and `noPairIsSummedWhileTheSwitchesBalancesAddUp`.
