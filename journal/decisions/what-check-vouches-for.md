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

## What failed, and wrong guesses

- Calling a line above its peer-group unknown, in the watcher, broke `RealFrrTest`: typed lines work in any order. So only `check` minds the order, and only of lines that the edit displaces.
- Masking hid the lab's `coalesce-time`, so nearly every edit there was exit 3. An inert word must also be in the vocabulary.
- Withholding "confirmed" for every app cost reads in the pinned answers. It now depends on the controller's `unseen`.
- A discard was taken for a sure loss, whatever else was unknown. But packets that lose their route fall back on a summary's discard.
- The first harness called every restart of an unnumbered router an outage. Its peers announce themselves only every 10 s, and the tables stood still meanwhile.

## The cost

With OSPF, a prefix limit, or a `set` in a route-map that is in use, most BGP edits of that router are exit 3. At 64 leaves, checking a shutdown took 2.4 s of CPU.
