# C42: `node restart` took a silent node for stopped

**Found by** a model reading the operating commands.

**How it showed.** A node refused to stop, since its shards' other copies were not whole, and the next request to it failed. The command went on. It then signalled a local node to stop anyway, and for a remote one waited five minutes for a start that could not come.

**Cause.** The reply to a stop can be lost in the stop itself, so any failed request counted as success.

**Fix.** Only a closed port or a new run does. Otherwise the command asks again, and gives up with an error after five minutes of silence.

**Tests.** `MembersTest.aNodeWhoseRequestsFail*` and `norIsItAskedForEver`, which failed before, and `oneThatStopsBeforeItHasRepliedIs`.

**Cost.** None.
