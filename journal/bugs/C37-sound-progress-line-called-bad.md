# C37: a sound progress line was called bad

**Found by** a model reading `RecordLoader`.

**How it showed.** Only in a test. A node that is behind, and cannot check with its peers in time, refuses a progress line that comes by itself as bad input. `record` then exits 2, and tries no other node.

**Cause.** Such a line follows a guess at the stream's end. When the voters object the loader reads the end again, and took a second objection as final, although that read may be a guess too.

**Fix.** The line is bad only if the end was checked with the peers. Otherwise it is put off, and the client asks another node.

**Tests.** `ProgressLineTest`.

**Cost.** While no node can check, a lone progress line that is really bad is put off too.
