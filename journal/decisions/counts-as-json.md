# Counts as JSON, and a Python module

**The problem.** Only the Java agent could write counts, so every loss of a controller in another language was `predicted`. Such a controller also had to keep its own numbers and progress, which two earlier bugs (K1, L30) show is easy to get wrong.

| Option | Outcome, on paper |
|---|---|
| A new `op` in `/v1/records` | No. `record`, the restore guard and the repeat check all take `seq` for the state stream's, and each would need a second case |
| The node numbers the counts | No. A resent request could not be told from more packets, and rows add up |
| **A route of its own, `/v1/counts`, with its own `seq`** | Chosen. A line becomes one block, always of the same bytes, so the protocol's own rule for repeats applies |
| The writer states `began` | No. It must equal the state stream's, so the node reads that: one round for each frame |
| The writer names buckets for transit | No. The hash is the node's business, so rows go by pair and are summed |

The module sends a second's rows at every beat, and not once the second has closed. That makes up to four blocks a second, and lets `close` lose nothing.
It has no spool, and learns no new nodes. Its speed was not measured.

**A wrong guess.** The first test waited for `no_fault` in the default window, and got a gap: an earlier test had written `inventory` months before, and the answer was right.
