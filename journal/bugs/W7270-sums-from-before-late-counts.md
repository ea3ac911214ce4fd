# W7270: a list keeps sums from before a switch's late counts (also W7274)

**Found by** a model testing the fix of W7000. A list was asked for before a source's first counts had come, or those of the incarnation before its restart (W7274). After they had, `why` showed silent loss, and the complete list was empty.

**Cause.** `VanishingPairs` and `SwitchCounts` made a sum again only if it lacked counts that were `lagging` or `unreachable`. A switch with no counts yet is not missing, and a gap is taken to be final.

**Fix.** Each read of a switch's counts compares its incarnations with those of the last. Any time that they have gained is read again, and its sums are dropped. A list of the present notices that within 5 s, and one of the past looks at once.

**Test.** `WideIncidentsTest.silentLossIsListedOnceItsSourcesFirstCountsHaveCome` and `andOnceThoseFromBeforeItsRestartHave`.
