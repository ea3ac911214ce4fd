# C23: a disk that was full did lasting harm

**Found by** a model stress-testing release 0.1.0, one checking its promises, and one testing the operator's tools.

**How it showed.** A keeper whose log had met one failed write never kept the map again. With the leader's disk full, a new node got no shards. Growing the file system ended no refusal, and moved shards kept their space.

**Cause.** Ratis leaves its server running after its log has failed. A leader that cannot save the map never hears of new members. Budgets became bytes once, at the start, and space was looked for every ten minutes.

**Fix.** A failed log counts as a stopped server, which is started again. A leader that cannot save the map hands over. Budgets follow the size of the disk each second. Space is given back as soon as the moves have ended, or at once if the node has no room.

**Tests.** `KeepersTest.aLogThatFailed*` and `aLeaderThatCannotSaveTheMapHandsOver`, `BudgetTest`.

**Cost.** Giving space back rewrites what stays, for at most a tenth of the time.
