# C8205: tails were sent again and again beside an emptied node

**Found by** a model rerunning [C6505](C6505-checks-waited-for-a-vote-that-could-not-come.md). The emptied node stayed 1,100 streams behind, and two healthy nodes were `catching_up` too.

**Cause.** An emptied node may take no unconfirmed tail until the absent node returns. It kept such streams in its queues, and fetched their tails up to a hundred times a second. They also filled the window by which it joins its other shards.
The third node proposed the same tails again and again, and asked the emptied one whether something else had won.

**Fix.** Such streams wait outside the queues. The emptied node's pings name the shards on which it cannot vote, and its peers leave those tails alone.

**Test.** `ByShardTest.aTailThatAnEmptiedNodeMayNotTake*`.

**Cost.** Each pass of the survey still fetches such a tail once.
