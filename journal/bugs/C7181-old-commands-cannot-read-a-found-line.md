# C7181: the commands of 0.2.0 cannot read a cause that was `found`

**Found by** a model that tried to break the fix of W6209.

**How it shows.** Once a cause is a line that was there when its repository was first read, 0.2.0's `why` and `incidents` exit 2 against a new node. Its `watch` should fail alike.

**Cause.** `change` has a third value, and 0.2.0 passes over only unknown fields and reasons.

**Kept, with an upgrade step:** the commands and `watch` go first. That order was not tried with the last code.

| Not chosen | Why |
|---|---|
| `added`, with a new field | A program that reads `change` and `time` would still say that the author added the line today, which is W6209 |
| `added`, with the commit's own time | The best, and still to try. That time is not recorded, so it needs a new record from the adapter, and would not mend stored lines |
| Answer old commands otherwise | Code that is kept only so that old programs run |

**Tests.** None for the old commands. Two cases of the adapters' `FabricTest` name lines of the first reading, and now expect `found` for `added`.
