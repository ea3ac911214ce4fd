# The shortcuts under faults

A model that wrote none of the work taken up ran it on real processes, at ecaaf34f unless a row says otherwise. All nodes of a run shared three cores, often with a second cluster, so no wait means anything here. Each row is one run.

**No acknowledged record was found lost or changed, no expired record came back, and no verdict or cause differed.** One field of `incidents` was wrong: [W2100](../bugs/W2100-kept-incident-says-nobody-is-losing.md).

| Part | Devices | Faults | Result |
|---|--:|---|---|
| `twin_sweeps` (626672f2) | 72 | Ages of 20 s; cut, empty disk, pause, kill, old disk | 271 answers as on a fresh node. **P31 broke once**: with eight nodes on the cores, the emptied one was not well within 60 s |
| `indexed` | 72 | 14 rounds; pause, cut, kill, empty disk | 2,821 records kept; all 157 checks held |
| `late_spools` | 72 | 81 late spools; cut, old disk | 3,625 records on all 4 nodes. 187 live and 257 later answers as on a fresh node. 36 more were incomplete on both, for the same gaps |
| `upgrade_in_sweeps` | 72 | From ca6e27d9. The first node was killed while it withheld records | 3,755 checks of recent or standing records; 337 answers as on a fresh node. Sweeps went on |
| `two_miss_a_sweep` | 84 and more | Two of 4 nodes miss a sweep: paused, cut off, killed, and killed while a peer loses its disk. Rival writes meanwhile | None of 3,839 replies showed an expired record. 384 stayed expired, and 192 exports had no rival |
| `swept_tail`, `resend_after_pause` | 8, 40 | A returning node's failed write; a swept incarnation sent again | Held |
| `archived_counts` | 68 switches | Agents of ca6e27d9, its rolling upgrade, a kill; then every disk refilled, and a restore | 964 repeated answers unchanged. Each node had 160 to 212 archives open. The simulator: 130 of 130 right, 754 durable |
| `agents_in_faults`, seed 1 | 68 switches | A kill and a cut | 48 `why`, 17 `trace`, 17 `losses` and 19 of 20 `traffic` as in a restored backup. 15 `incidents` were too, but for `example_window`. 86 of 86 right |
| `agents_in_faults`, seed 2 | 68 switches | Kill, pause, all killed, boot, cut, old disk | 74 of 75 as in a restored backup; the other is W2100. 63 incidents' examples had their causes. No wrong answer; 8 questions and 8 reads of records failed while all nodes were down |
| Power loss with agents (af134e50) | 9 writers and a small fabric | 2 cuts of power, one of all nodes | 8,246 records kept |

## Differences that are no wrong answers

The judge of `agents_in_faults` was changed for the first three after they showed. Someone else should check that.

- A warm node's `example_window` is that of the question that it kept, and may lie before the list's window. The manual promises only that `why` gives the causes there, which is now checked.
- `traffic` with a `since` inside the last second has an empty window, and is complete with no span. Later the same window shows the second around it. By reading, ca6e27d9 does the same.
- The simulator calls a record not durable if no node is up when it looks. Those reads are now left out.
- One `why` just above retention's floor was complete and named a trigger. The unswept node gave the same cause, but was incomplete for a switch's restart 6 s before the window.
- In the fabric of 17 unconnected pairs, `incidents` uses its 40 s and says `too_large`. It was compared only in the simulator's fabric.

## Not run

- `twin_faults`, `twin_members`, `twin_upgrade`, `swept_ids`, and a second seed of most parts. `late_spools` reached two of its five faults.
- Real agents' spools: the late ones were JSON Lines. Late spools together with sweeps.
- Archives with full disks or expiry; five or more nodes; small heaps; the target load; `watch` and `check`.
- Nothing showed how often a shared finding, an index snapshot or a block copy was used. The runs only made their conditions: repeated questions, restarts and refills.
- W2100's fix on a cluster. `late_spools`, `archived_counts` and `agents_in_faults` were edited a little after their last runs.
- The power-loss tool with `--sweeps --agents` stopped at its first cut, because the packets that it asks about again expire after 12 s. Those options do not go together.
