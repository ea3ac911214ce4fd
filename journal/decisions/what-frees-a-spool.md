# What frees a spooled record

**Problem.** Four ordinary things deleted a spool: stopping an adapter in an outage (L6450), stopping a probe (L6720), a refusal (L6721) and a flipped bit, which cost 36,000 of 40,000 changes (L6733).
One method, `Outbox.stop`, served for abandoning, refusal and shutdown, and it released the files. Each caller had to know when that was safe, and the adapters kept a table of unsaved devices to decide it.

| Option | Result |
|---|---|
| Teach each caller when it may abandon | That was the design. Its test of "unsaved" saw only changes, and two callers never asked it |
| Keep the files, and stop sending | Loses nothing, but an adapter that reconnects would fill its spool with records that only a restart sends |
| **Only an acknowledgement releases a sound run, and an ended stream is still sent** | Chosen. 50 lines of the adapters' bookkeeping went |

`Backlog.acknowledge` is the one place. The only other runs that are released are damaged, or copies of others.

**Test.** `SpoolFaultsTest` stops, kills, refuses, supersedes, ends and abandons a writer at random, among outages. It parses the files itself after every step. Whatever it has ever seen there must be saved or still there, and at the end a healthy cluster must have been sent all that it would take.
With the old release of runs put back, 22 of its 25 seeds fail. Of 600 seeds, 13 first failed because the stand-in for the recorders granted a claim of an older number, which no recorder does. With that mended, all pass.
It does not notice an ended device that is dropped after its successor has opened: no seed kept its streams waiting that long.

**Cost.** What the cluster will never take stays until someone deletes it, and pins the rest of its file, which is a thirty-second of the spool. That includes a superseded writer's last records.
