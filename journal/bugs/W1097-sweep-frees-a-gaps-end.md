# W1097: a sweep freed the incarnation that closed a gap, or one whose gap was open

**Found by** a model reading the sweeps' fixes. The second half was found while fixing the first.

**Cause.** A gap in the state lasts until a `restated` record, which may be in a later incarnation. `SpentStreams` judged each alone.
Without the closing one, the gap reached into the present. A node that was short of streams also freed the opening one, and then vouched for time that was unknown.

**Fix.** An incarnation stays if it closes a gap that stays, or opens one that is not closed by the floor.

**Tests.** `SpentStreamsTest`.

**Cost.** At most one more stream for each such gap.

Three cases of `LoneNodeTest` had waited for the closing incarnation to be freed, and so had pinned the bug. They now demand that it stays, and that a second, needless one goes.
