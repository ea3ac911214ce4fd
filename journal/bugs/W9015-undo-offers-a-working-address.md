# W9015: "undo any one" offers to delete a working virtual IP

**Found by** a model playing an on-call engineer, at ca6e27d. A virtual IP had worked for five hours when a port of its backend was denied.

**Cause.** Without the rewrite, the tables deliver the packets to the rack that holds the virtual address. No table says whether a host has it, so the replay takes the loss for ended.

**Options.**

- Drop the line from `causes`. This was the first plan. But a cause is any change whose undoing ends the loss, and the simulator's oracle names both in its
  incidents of a rewrite and a broken backend. A mistaken NAT has the same records, and there the line is the one to undo.
- Keep it, and mark it. Chosen: `context.keep` has each joint cause without which a rewrite is gone that the packets arrived by just before the loss.
  The text and the page say "undo any one that is not marked KEEP", and `chain` starts at a cause that is not marked.

It costs a trace and a replay for each cause, and only for joint causes whose packets are rewritten. A loss whose beginning is not known marks nothing.

**Tests.** `WorkingAddressTest`, `AnswerWordsTest`, and the page's `faithful.spec.ts`.
