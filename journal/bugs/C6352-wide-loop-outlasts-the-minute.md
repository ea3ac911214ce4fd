# C6352: a loop of 8 leaves and 8 spines was refused after 60 s

**Found by** a model testing the answers of `why` on one healthy node.

**How it showed.** One line made the leaves send a rack's packets back up. `why` gave 503.

**Cause.** A loop of n switches has about n! paths, and every trace walked up to a million of them.

**Fix.** Only the first 16 paths of one length to a switch go on, and they carry the packets of the others. Every ending is still reached by its shortest path.

**Test.** `WhyTest`.

**Cost.** The share of a wide loop that has an exit is an estimate. The script's question takes 9 to 13 s on a busy machine.
