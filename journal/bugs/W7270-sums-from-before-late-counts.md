# W7270: a list keeps sums from before a switch's late counts (also W7274)

**Found by** a model testing the fix of W7000. A list was asked for before a source's first counts had come, or those of the incarnation before its restart (W7274). After they had, `why` showed silent loss, and the complete list was empty.

**Cause.** `VanishingPairs` and `SwitchCounts` make a sum again only if it lacked counts that were `lagging` or `unreachable`. A switch with no counts yet is not missing, and a gap is taken to be final.

**Fix.** None yet. A sum should keep the lives of the streams that it read, and be made again when they have more of the past, as the sweep does for tables.

**Test.** `WideIncidentsTest.silentLossIsListedOnceItsSourcesFirstCountsHaveCome` and `andOnceThoseFromBeforeItsRestartHave`, which are expected to fail.
