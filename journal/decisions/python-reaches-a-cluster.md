# How the Python module reaches a cluster

**Problem.** The module had the agent's formats, and none of its rules. It stopped for good after a rotation, a restore, a takeover or a change of nodes, and on a slow link.

**Timeouts.** A paused node and a slow link look alike to one blocking request. A fixed 5 s was too long for the first (C6455), and too short for 4 MiB at 2 Mbit/s (C6724).
A request now gets three times what the last took, at least 0.4 s, and a second for each MiB. After a timeout the next node gets half the size and twice the time. Asking two nodes at once would take another thread, and was not built.

**Opening.** JSON lines have no claim. So a device opens with a progress line, and if that is refused, with a gap record that is dated 0.05 s ahead, and then up to 2 s. The call waits until that time has come.

| Option | Result |
|---|---|
| Always open with a record | Not built. A first incarnation would be unknown until `restated`, and its first id would change |
| Send the rest again after each refusal | Built first. A reply names one line, so 3,000 devices on a restored cluster took a round trip each. On a busy machine 278 had opened when the 10 s were up, and the rest were refused for good |
| **Take the names after a refusal to have a past too** | Chosen. The last try alone goes name by name, so that a name which the credential does not cover stops no other |

**Cost.** `device()` took 12 ms, and `devices()` 0.6 s for 3,000. A new name that follows a refused one begins with a gap, until `restated`.

**Not done.** One device that is put off holds up the others of its recorder, and the module does not look for a node's revocation.
