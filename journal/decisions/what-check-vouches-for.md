# `check` vouches only for what the rules understand

## The problem

The manual offers `check` as a gate before merging. On real FRR 8.4.4 routers, release 0.2.0 passed over twenty ordinary changes that then lost pings, and `why` confirmed undos that restored nothing.

The BGP rules were written for blame. Where they do not know a line they let the route pass, so that a line which they blame really does block it. A promise of delivery needs the opposite. And a diff was guessed into tuples, with equal tuples taken for no change.

## Options

| Option | Result |
|---|---|
| Teach the rules more of FRR | Not built. Each new line moves the edge, and the edge is the bug |
| Exit 3 if any router has an unknown line | Not built. Every real file has some, such as those of the BMP feed |
| Read both whole files from the checkout | `check` gets only a diff, and `exit` lines and secrets are not recorded |
| Know a line only if its tuple prints back as that line | Replaced by a simpler test: the lines whose tuples stay must keep their words, number and order |
| **Rules that say where the rules end** | Chosen. `limits.rules` fires only through what a change alters, and names each unknown line, underived route, open difference or port that it reaches |

An unknown line acts on all its router's routes, unless `LineReach` lists it as doing less. So a gap in that list costs an exit 3, and never an exit 0.

Exit 4 needs the same care. Beside something unknown, another route may take over, so loss for want of a route is `MAY LOSE`. Only a new route that takes the packets, or a deny, is sure.

## Random edits on real routers

`python3 -m checks.frr_edits` builds five FRR routers for each seed, in one of many styles of file. A third of the seeds have lines that the rules do not know. It inserts, deletes, moves or alters a line, asks `check`, restarts the router from the edited file, and sends 384 one-way pings. Then it saves and types edits until pings are lost, asks `why`, undoes what is confirmed, and pings again. CI runs three edits.

Seeds 100 to 111 were run on the first fixes: of 144 edits, one exit 0 lost pings (W2401) and one exit 4 lost none (N7703). The seeds below were unused. Each row had later code than the one above it, and the fixes of N7211, N7212 and N7214 came after all three.

| Seeds | Edits | Lose pings | Exit 0 | Exit 4 | Exit 3 | Exit 2 | Exit 1 | Wrong 0 or 4 | Known lines: 0 or 4 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 7700 to 7703 | 48 | 16 | 20 | 11 | 17 | 0 | 0 | 0 | 28 of 38 |
| 7800 to 7809 | 150 | 43 | 69 | 19 | 55 | 2 | 5 | 0 | 79 of 101 |
| 7900 to 7907 | 120 | 28 | 54 | 13 | 50 | 1 | 2 | 0 | 58 of 76 |
| All | 318 | 87 (27%) | 143 | 43 | 122 (38%) | 3 | 7 | 0 | 165 of 215 (77%) |

- **The aim of 80% for known lines is missed.** "Known" goes by a line's first words, so it includes values out of range, lines in the wrong section and lines that FRR refuses. Most of those exit 3s are such, or are moves, repeated route-map entries, `local-as` and emptied lists. A `bgp network import-check` that says the default is exit 3 for no good reason.
- Exit 2 is a refusal. A third of the later diffs had three lines of context, which can show too little of a list.
- **Exit 1 is not explained.** Each was "no node answered", by a time-out. The machine's load was 100 to 300 on 32 cores, and in the same minutes 0.2.0 could not set up its own cases within 90 s. Those seeds were not run again on an idle machine.
- Of 26 rounds for `why`, 18 lost pings and 8 were confirmed. Seven named lines, and their undo brought every ping back. The eighth (seed 7903) was an incomplete answer whose causes were `bgp_route_missing` entries, behind an `on-match next`. It had no line to undo, and was first counted as wrong. It now has its own count. Whether such an answer should say "confirmed" at all is open.

Random edits found less than reading did. N7700 to N7702 and N7210 to N7214 came from asking where FRR might differ from the rules, and trying that.

## What failed, and wrong guesses

- Calling a line above its peer-group unknown, in the watcher, broke `RealFrrTest`: typed lines work in any order. So only `check` minds the order, and only of lines that the edit displaces.
- Masking hid the lab's `coalesce-time`, so nearly every edit there was exit 3. An inert word must also be in the vocabulary.
- Withholding "confirmed" for every app cost reads in the pinned answers. It now depends on the controller's `unseen`.
- A discard was taken for a sure loss, whatever else was unknown. But packets that lose their route fall back on a summary's discard.
- The first harness called every restart of an unnumbered router an outage. Its peers announce themselves only every 10 s, and the tables stood still meanwhile.

## The cost

With OSPF, a prefix limit, or a `set` in a route-map that is in use, most BGP edits of that router are exit 3. At 64 leaves, checking a shutdown took 2.4 s of CPU.
