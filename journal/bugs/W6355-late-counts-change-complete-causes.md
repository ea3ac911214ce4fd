# W6355: late counts changed the causes of a complete answer

**Found by** a model testing the answers of `why` on one healthy node.

**How it showed.** Two denies, of which one drops nothing. With counts 2 s late, both were named. Later only one was.

**Cause.** `Outages.lostPackets` said "no" for counts that were late, and dropped what it lacked. `Traffic` also excused the last 3 s of late counts.

**Fix.** Both pass the lack on. Mending only `Traffic` was tried first, and the bug still showed with counts 10 s late.

**Test.** `LastSecondsTest`.
