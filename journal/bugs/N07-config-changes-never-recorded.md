# Config changes were never recorded

**Found by** a model reviewing release 0.1.0.

**How it showed.** With no gap and no warning: a link moved to the next worktree, an edit that kept size and time, linked folders and files, a copy in
`old/`, a reordering, a second copy of a line, nine levels of headings, Latin-1 text and names, reftables, a tag named as the branch, an edit past
character 4,096, submodules.

**Cause.** Each was a place where two different versions looked alike, or where something was read once and trusted.

**Fix.** The repository is opened for each look, and a branch comes before a tag. Files are compared by their time of last change, which no program
can set. Links are followed, and what git does not hold is recorded by its target, with a warning. Plain lines are compared as sequences (`LineDiff`),
so a move and a copy are changes. The fingerprint covers the whole line and its raw bytes. Of a router's files, only the place nearest to the top
counts.

**Tests.** `ConfigWatcherTest`, `FolderSourceTest` and `GitSourceTest`. `aLineThatOnlyMovedIsNoChange` pinned the bug, and now shifts its lines
without reordering them.

**Cost.** A repository is opened ten times a second, and each commit's whole tree is listed (not measured). A sorted file now lists its moved lines.
Repeated and very deep lines have new keys.

**Wrong guess.** Numbering copies by position blames the untouched copy when one is pasted in above it. The highest number comes and goes instead,
with the line number of the real edit.

**Two files in one `ROUTER/` folder** still hid each other's edits, since the last by name decided. Now `ROUTER.conf` or `ROUTER/frr.conf` is the whole
configuration, as it is to FRR, and what lies beside it is plain text. Among pieces such as `bgpd.conf` and `zebra.conf`, an edit that the other overrules is recorded as a plain line
(`aCopyOfARoutersFileDoesNotHideItsEdits`, `norDoesASecondFileWithTheSameLineHideItsRemovalOrReturn`). Pieces beside a whole file no longer count, which the manual never offered.

**An edit was dated before it was made.** The repro for a second copy saves its file just after its window begins, and went on failing. The first guess was the file system's coarse
clock, and was wrong: the file's time was exact, and the record's 1.7 to 4.5 ms earlier. An agent's clock trails the cluster's by the delay of a reply. Where the host's clock is ahead of it by
10 ms or less, the file's own time is now kept (`anEditKeepsItsOwnTimeWhereTheAgentsClockOnlyTrailsTheHostsALittle`, written with the fix; the repro is what was seen to fail). The cost: a controller that links the agent, and cites a line
within those few milliseconds of its saving, now always seems to come first, where it did so about half of the time.

**The repro for reordering** waits for a line that is the one word `sentinel`. A lone unknown word may be a password, so it is masked, and the repro does not set up. It passes with `--no-secrets-in`.
