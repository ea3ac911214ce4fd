# A disk that may be a snapshot vouches for no end

**Problem.** [L30](../bugs/L30-old-disk-votes.md): the nodes cannot tell a rolled-back disk from a restart beside a dead peer, and [had chosen to go on](disks-that-go-back.md).
But a fault may cost time, never a right answer. What is the least that this must cost?

| Option | Result in the protocol's 435 or so stories |
|---|---|
| Every restart waits for both peers | Not run. One dead node and any restart would stop recording |
| After any crash, put off writers that do not know their last record | Five stories of a plain kill and restart stalled |
| The same, but write their records and only withhold the vote | One id got two contents: when the peer returned, the two tentative copies were locked in a later term |
| **Doubt the disk only if the machine cannot vouch for it, and then write nothing of such writers** | Three stories with a power cut had to change. Three with a snapshot now pass |

The machine vouches by an *anchor*: the disk's generation and the boot's id, outside the data folder. A snapshot of the data leaves it behind, and a snapshot of the machine takes a boot.
The systemd unit keeps one in memory too, for a volume that holds the whole cluster folder.

**Cost.** After a boot with a peer away, and until that peer returns or is replaced, answers that rest on where a stream ends are incomplete, and a JSON writer repeats its last record once. Agents go on.
A restart of the process costs nothing new. The anchor is a small unsynced write, up to ten times a second.

**Left.** After a boot, [L986](../bugs/L986-edited-file-after-a-snapshot.md) and [L950](../bugs/L950-incarnation-begun-again.md). And with no boot, a snapshot passes if it includes every anchor, or is from the node's last 0.2 s.

**Since then:** [fewer writers go on](who-writes-after-a-boot.md), and [the anchor has moved and is exact](../bugs/L30-old-disk-votes.md#a-snapshot-with-every-anchor).
