# W183: a deny that was lifted behind a blackhole is listed as going on

**Found by** a model testing the fixes to filters.

**How it shows.** A switch denies port 22, and then discards all of the rack. The deny goes. A later window rightly names the blackhole, but `context.earlier` has the deny's loss, with no end. Before the fix of W168 that entry was wrong in other ways.

**Cause.** By reading, `Descriptions.beforeWhatHidesIt` takes the branches from before the blackhole, and does not check that their entry is still there.

**Still open.** No fix was tried.

**Test.** `MixedFiltersTest.aDenyThatWasLiftedBehindABlackholeDoesNotGoOn` is expected to fail.
