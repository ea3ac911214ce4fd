# A line was blamed that had no effect

**Found by** a model reviewing release 0.1.0.

**How it showed.** It took another's number, was saved and never applied, or its file was empty for 0.35 s while it was written again. After a
respelling and a restart, one line was two causes.

**Cause.** Lines were paired by number, the files were taken for the running configuration, and a file counted as soon as it had been still for 50 ms.

**Fix.** [saved-and-applied.md](../decisions/saved-and-applied.md) covers the first two. The emptied file then gave an incomplete answer that still named two
innocent lines. The folder's watcher now waits a second before it believes that a file is empty.

**Tests.** `FabricTest`, real cases 01 to 05, and `FolderSourceTest.aFileThatIsEmptyForAWhileAsItIsWrittenAgainKeepsItsLines`.

Two versions of one line are one cause: `CausesAcrossRestartsTest.aLineThatWasRespelledIsOneCauseAlsoWhenItsEntryIsRestated`.

**Cost.** A file that is really emptied is recorded a second later, with its true time. One that is empty for longer is recorded as removed and added.

**The repros** begin by waiting for `no_fault` on a fabric without probes, which is now rightly incomplete (N03), so they no longer set up. They were
run with that one check relaxed to "no loss".
