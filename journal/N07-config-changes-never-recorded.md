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

**The repros.** The one for reordering waits for a word that is now masked, and passes with `--no-secrets-in`. The one for a second copy saves its
file in the same millisecond in which its window begins. An edit is now dated by the file, whose clock is up to a tick behind, so it falls just
before the window and the repro still exits 1. With 20 ms between the two it passes.
