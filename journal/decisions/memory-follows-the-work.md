# Memory follows the work in hand

**Problem.** [Paging](ended-streams.md) raised the limit of restarts sixteenfold, but only a running node was made to fit. Questions have an allowance. A sweep, a refill and a restore had none, and each died on data that the node held with ease.

| Work | It died at | It held | It now holds |
|---|---|---|---|
| [Sweep](../bugs/C6500-sweep-of-many-keys.md) | 2 million keys in 256 MiB | Every key of a device | Keys for an eighth of the heap, in passes |
| [Refill](../bugs/C6300-refill-of-swept-restarts.md) | 60,000 swept starts in 128 MiB | Every stream with a copied stub | Its floor, and four rounds of paging |
| [Refill](../bugs/C6762-refill-near-the-limit-of-restarts.md) | 170,000 starts | 250,000 debts | Three pages, in a sixteenth of the heap |
| [Restore](../bugs/C6302-restore-of-many-restarts.md) | 120,000 starts in 256 MiB | Every stream | The manifest, and the streams of counts and packets |

**Passes.** A pass takes keys as they come until its table is full, and leaves the records of all other keys to the next. A split by key hash was the first plan, but needs the number of keys beforehand. So a device that fits is still read once, and a larger one takes quadratic time.

**What still follows the data.** `Manifest` and `Origin` hold every start. `RespelledKeys` is bounded in keys and not in bytes. Fetches that a question or a write waits for do not wait for paging.
