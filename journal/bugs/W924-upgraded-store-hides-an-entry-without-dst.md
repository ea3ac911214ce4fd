# W924: a deny without `dst` that 0.1.0 had sealed stayed invisible

**Found by** a model testing exports, restores and upgrades.

**How it showed.** After an upgrade `why` gave a complete `no_fault`, where the same lines recorded today give `unmodelled`.

**Cause.** The postings for a missing address are written when a run is made, and old runs were kept as they were.

**Fix.** A run's header now says that it has them. For any other run, a select of a switch's table also gets the rows that have no prefix in the address columns, which the postings themselves show.

**Tests.** `FirstReleaseRunsTest`.

**Cost.** The first select of a table in an older release's run reads all that table's postings, and again whenever the run has left the cache. Not timed.

**What failed, and what is left.** Rebuilding the index at the upgrade was rejected on paper: nothing tells the runs of 0.1.0 from those of later releases, so every store would have been read whole before it served.
