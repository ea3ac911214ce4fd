# Old and new answers compared (W370, W371, W372)

A model that wrote none of it checked the forwarding index, the feed, shared replays and `trace`.

**Method.** Random histories of the last 19 minutes went step by step into two real clusters, one from before these changes. Seventy idle devices turned the index on.
Besides lines, failures and deploys they had late records, restarts, gaps, renumbered and moved racks, new address blocks, second attachments and misspelt entries.
Each question was asked three times of the new cluster, and whole answers were compared. Of about 40 histories, 13 ran on three nodes. None had counts or a sweep.

| What differed | Why | Now |
|---|---|---|
| W371: a pin lost a quarter and then a drain lost all. The answer named only an older failure | W290's rule asked of each change whether its undo alone saves some packets. A later, wider fault hides that | A change also began a part if its undo saves some once the later ones are undone |
| Answers just after a load were needlessly incomplete | The feed's marks are a tick old | The feed was changed. Some remained on three nodes, where the old build was not tried |

The independent oracle accepted both answers of W371, since either undo ends the loss. Only the comparison showed it.
My first test for it still failed with the fix. The search mends the first failing branch first, and gives up if a wider fault covers that one. That is W372, and open.

**Found by reading.** W370: `why --protocol udp` read `no_fault` while all UDP was denied, since only a named port kept a filter from being "unused".
A deny now counts as selective only if it spares some service that was asked about. `--protocol tcp` still clears a rule against telnet.

**The scorer** excused `never_worked` by the answer's own count of sent packets. It now needs the simulator's count too.

**What held.** 1,341 answers and traces about the present, under a change every second, matched the truth at their window's end.
The oracles on seeds from 9,930,000 gave 8,124 answers: none wrong, and 406 incomplete. Their histories are too old for the index.
