# Who may write while a disk may be a snapshot

**Problem.** [The first rule](anchored-disks.md) let three kinds of writer go on after a boot with a peer away. Two of them could give an id a second content:
[L986](../bugs/L986-edited-file-after-a-snapshot.md) and [L950](../bugs/L950-incarnation-begun-again.md). Their tests failed.

## Why somebody must wait

Record 1 is on a, b and c.

| | Harmless | Rolled back |
|---|---|---|
| 1 | a and c lose power | c loses power, and a's disk is snapshotted |
| 2 | b goes down | a and b acknowledge X as record 2, from a writer that then falls silent. b goes down, and a is put back |
| 3 | a and c boot. W sends Y as record 2 | The same |

At step 3, a and c have the same disks in both, no anchors, and the same messages. W has sent and received the same, whatever it knows or repeats, and even if it has run throughout.
So they act alike, and acknowledging Y is wrong in the second. Read "incarnation" for "record", and it is L950.

| Option | Result |
|---|---|
| A writer that repeats its last record goes on | L986. A mark behind that record also passed over X |
| So does a `record -` that has run since before the boot | Not built. It is W above, and JSON writers may race by design |
| Nobody goes on | Not built. Agents would fill their spools and then drop changes that cannot be replaced |
| Agents go on, and every claim is sent on to a number from the clock | 13 of 335 seeds failed: a writer that claims a number of its own choice was refused |
| **The same, but only a claim with an agent's token is sent on. A JSON writer may take such a number too** | All 335 passed |

A number from the clock is safe unless a writer used that very number before the clock had reached it. Agents get milliseconds, since each of their restarts adds one, and seconds could overtake the clock.
In this state no hole is reported either, or an agent would give up records that b has.

## Cost

After a boot with a peer away, a JSON writer with its own numbering waits until that peer returns or is replaced, and `record` exits 1 as it does with two nodes down. That is [C993](../bugs/C993-json-writers-wait-after-a-boot.md),
and it undoes the fix of [C985](../bugs/C985-record-exits-after-a-boot.md). It gives up P81 for booted machines. A restart of the process costs nothing.

## Left

[L1100](../bugs/L1100-agent-after-a-rival-and-a-snapshot.md): W may be an agent.
