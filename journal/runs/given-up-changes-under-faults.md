# A last trial of given-up changes, and a review of late changes

A model that wrote none of it ran this on 72141168, for six minutes on one busy machine. No acknowledged record was lost.

| Run | Result |
|---|---|
| `checks.promises local --quick`: `crashes`, `operations` | 15 of 15 held in each; 2,647 and 2,991 records. The longest write took 27 s, around the starving and killing of all nodes, beside five other clusters. Quick trials do not judge times |
| Power loss: `--agents --posix`; `--errors --moves --nodes 4`; twice plain, with one seed | 11 cuts, 34,745 records kept. No answer about packets was compared. A fifth run met my time limit after 3 cuts, with no verdict |
| Agents and 6 writers: calm, a rolling restart, a pause, a kill | 155,866 records; 18 of 18 audits right. No node made `given-up.jsonl` |
| Three rival writers, and a kill | 219 contests won, none twice; 657 of 657 exports right. The files had 780 to 1,140 lines, all whole, with mode 600 |
| Rivals, with ENOSPC on that file's write, EIO on its sync, and a power cut at its sync | 777 of 777 exports right. During the errors, the slowest write took 0.22 s. The node logged them, was unready ("catching up"), and was back 0.3 s after their end |

## Found

1. **A bare progress line can vouch for records that are missing (3d02b9d5; run).** Send a new stream a bare line at T+50, then seq 1 at T+1, in one request. The line is saved with `after_seq` 0, and the record is refused, also when it is sent again. The export is complete and empty through T+50. Before, by reading, nothing was saved. `record` does the same. This is K1 for a writer that sends its mark first and then resends. Take the line only if the first record is later.
2. **Two bare opening lines are taken or refused by their place in the body (run).** Only one is held over the edge of a 128 KiB slice. The refusal is safe, and the manual promises only the line just before the record.
3. **`agents_in_faults` excuses too much (read).** It drops every violation with "no node answered", at any time, though its claim says "while a node is up". That includes "cannot be checked after the run". Excuse only those within the `all` fault.
4. **Its comparison can pass on nothing (read).** `compare` silently skips answers once its 50 s are over, or if the twin gives an error, and demands no least number. An example's `why` is asked of the twin only, and need not be complete. Leaving out `example_window` fits the manual. Empty `traffic` windows are complete answers that later change, so that allowance is an exception to P90 and should be stated as one.
5. **`GivenUp` (read).** Writes and syncs are on the journal's thread. The dropped tail is read and decoded on the replication thread, with no limit, and from disk if it is sealed; a damaged block would throw before the truncation. The file is no part of a backup, so lines that exist only there go with the disk. Sweeps leave it, so values outlive `changes.age`; `storage.md` says so, and `security.md` does not. The log names only ids. One save may exceed 16 MiB. Lines can repeat (20 of 960 did), so the manual's "add its lines" should say to pick one version.
6. **`GateTest` (read)** still shows that the gate lets only `/v1/check` through, but no longer that a session's check succeeds. A real change and 200 would be stricter.
7. **`RealFrrTest` (read)** is as strict as N87 allows: the same causes, a complete answer, and no confirmation. It does not check the stated reason.
8. **W2200 (read):** no defect found. `no_fault` at the window's end keeps every lack. A complete answer's share of lost replies may rest on stale tables, as the manual says.

## Not run

L9024's own story, in which an acknowledged change is given up; a check that each dropped line survives a cut; the file's rotation; a really full disk; the full trials, `clocks` and `retention`; any Java test, and `agents_in_faults`.

Findings 1 and 6 were mended afterwards, and `security.md` now names the file.
