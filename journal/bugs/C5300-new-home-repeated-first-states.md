# C5300: a new home repeated its devices' whole history

**Found by** the feed's own counts (`fabricwise.Words`) in two recordings of oncall at half load. After the kill, the dead node's 1,200 devices got a new home at 40 a second, so the change took 13 s.
The new home's own 1,200 devices were late for as long. Questions then read two fifths of the fabric from the store, in 5 to 14 peer rounds. And since so many marks were old, admission took recording to be late, and let next to no question in for a second at a time.
At c910bd94, 536 of the 1,099 questions from 118 to 124 s waited over a second.

**Cause.** A home tells a *new* device's first state from its first record, so that followers need not each read it. A node that was the home when it first listed a device, but not when any of it was confirmed, kept the device as new.
When it took over, minutes later, it sent every record since the first, and a frame of 1 MiB had room for about four such switches. Its other devices waited their turn behind them.
The stacks showed the scans: 2.3 s of CPU in sealed blocks under `summarize`, and 0.04 s in finding where to start. That the homes changed during the first load is inferred; it is the only way to that scan.

**Why it was missed.** The pause changes homes too, and took 1.4 s, because another node took over. The slow rounds were put down to the storm, and then to devices that "missed news", of which there were only 24.

**Fix.** A device is told from its first record only if this node has been told nothing of it.

**What it gains alone.** One run each, on different machines: questions from 118 to 124 s that waited over a second fell from 536 to 102, and the p99 with a node dead from 2.5 to 1.1 s.
A run on a slow host at cd21fa69 shows the same slow change of home from 76 to 92 s, with no node dead, as it tipped into refusing nine questions in ten.

**Test.** `FeedTest.aNewHomeDoesNotRepeatAFirstStateThatAnotherHasTold`.
