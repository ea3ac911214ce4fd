# When founding ends

**Problem.** A new cluster said that it served before it could bear one death: [C6760](../bugs/C6760-founder-dies-before-the-map-has-a-leader.md) and [C6761](../bugs/C6761-founder-dies-before-it-is-surveyed.md).

| `/serving` waits until | Outcome |
|---|---|
| Each founder has saved its keeper's id | **It passed the first script, and was wrong.** That script waited for the keeper's folder. Without that wait, four of five runs chose no leader: the returning keeper's log was empty, and Ratis seems to ignore such a vote |
| Each has caught up, and each keeper follows a leader and has applied an entry | Four of four passed. `cluster up` took 11 to 12 s against 6, on a busy machine |
| **The same, with a first election after at most 0.15 s** | TIMES |

The short timeout is only for a founder with no keeper's folder. Those that start earlier ask in vain, and fall back on the usual 1.5 to 3 s. The last to start finds the others running.

**What is left.** A founder that dies before the cluster serves must return, as one that never started must. A founder that restarts meanwhile ends the wait early.
