# L4701: a drained node deleted a version that it had not compared

**Found by** reading what was left of [L9024](L9024-two-contents-for-one-id.md), and shown by tests. It takes a split history, so a machine that was rolled back while its peers were away. The node with the other version must then be drained before it returns.

**Both cases could lose acknowledged data.**

| Case | Why it is a loss | Now |
|---|---|---|
| The holders have swept some of the further changes | The node's version is older than the floor, but retention keeps a change that is still live or cited | It keeps the device, and warns. It reports no split, since there probably is none |
| Counts and packets, of which the holders have more | They may be well within their age | It reads the further blocks and carries its hash through them, as for changes |

If further *blocks* have expired, so have all that the node has, and it deletes them. Incarnations that a backup may have held are still not compared, since their hashes depend on the restore.

**Why blocks had been left out.** The comparison ran to the holder's present end, which for a busy stream of packets it might never reach. It now ends at the head that the survey gave.
So after an ordinary move it reads the blocks of the moment before that survey. A node that was away reads those of its absence, 256 KiB at a time. Neither was timed.

| Other ways for swept changes | Outcome, on paper |
|---|---|
| Compare the holder's entries from the start | The hash inside a run of stubs is lost, and the node's last entries are the likeliest to be in one |
| Put the copy in `given-up.jsonl` | Whole shards would push out what that file is for |

**What it costs.** A node that was away for longer than changes are kept, and lost shards meanwhile, keeps those on its disk until it is emptied or removed.

**Tests.** `SplitTest.alsoByANodeThatIsDrainedWhileItIsAway` and `aDrainedNodeKeepsChangesThatASweep*`.
