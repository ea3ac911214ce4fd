# L30: an old disk voted without having caught up

**Found by** a model reading the replication docs.

**How it showed.** c was down while a and b acknowledged. Then a returned with an old disk while b was down, c vouched for it, and one id got two contents.

**Cause.** Any neighbour that remembered no later generation vouched for a disk, however little it could know.

**Fix.** The disk's note lists the neighbours that were down while it was written, and those cannot vouch for it. Nor can a blank one. The note also has a stamp ([L38](L38-copy-put-back-in-place.md)), so a folder that was copied back is known for a copy, and nobody vouches for it. Either way the node needs all of a shard's peers. A copy's keeper waits too. The doubt outlasts restarts.

**Tests.** `OldDiskTest`, `NodeFilesTest.aCopyHasAnotherStamp`.

**Cost.** Availability, in two cases. If the nodes stop one after another under load, and the last does not return, the second cannot vote until that one returns or is replaced: see [C35](C35-dead-node-never-replaced.md). A data folder that was moved by copying needs both peers once. Two new fields in the disk's note.

| Rule | A restart with one node down | Power cut, one stays down | Copied files | Snapshot, witness away |
|---|---|---|---|---|
| Before | Votes | Votes | Wrong | Wrong |
| Always wait for both peers | Stalls | Stalls | Safe | Safe |
| Chosen | Votes | Votes | Safe | Safe, but for the case below |

A snapshot beneath the file system, taken just when the witness lost touch, leaves both nodes with exactly the state that a plain restart leaves. Only the second rule tells them apart, and it gives up recording with one node down.
