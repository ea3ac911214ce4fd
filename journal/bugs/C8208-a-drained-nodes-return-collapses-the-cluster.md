# C8208: taking a drained node back collapses the cluster at full load

**Found by** a model running `margin.yaml` on five machines, once. **Open.**

**How it showed.** Nothing was refused through sweeps and a drain. The node was taken back at 840 s, with 15 of its shards yet to leave, and a storm came at 858 s. Acknowledgements took 3 s at 870 s, 13 at 930 and 70 at the end, and 30 to 85% of questions were refused. Two nodes had 4 and 13 full collections.
After the later kill, two nodes logged that they were keeping shards whose new holder lacked records.

**Cause.** Not found. Two guesses, by the code:

- A node that is being filled copies on all its readers, and is [no longer called behind](C8200-a-drain-made-every-node-look-behind.md). So it takes questions, reads and homes while its cores are full.
- It gets a shard's vote as soon as it has copied it, whether or not it keeps up with those that it has.

The first thing to try is one reader for every move, by dropping `Fetcher.hasItsShare`.

**Test.** `checks/known-bugs/C8208-*`, which has not been run.
