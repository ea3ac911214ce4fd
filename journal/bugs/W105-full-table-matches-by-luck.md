# The replay of a full table matched the record only at its end

**Found by** a model running generated incidents (seed 94000003).

**How it showed.** A full table refused a route that a failure had moved. The removal of a shutdown, a second later, was confirmed as a joint cause, although the route had been refused before it.

**Cause.** Replay takes overlapping changes as one step, and trusts that if it reproduces the route's fate. The failure and the shutdown together leave the route no next hops, so it seemed to need no slot.
A later move was refused in both, so the fate at the end agreed by luck.

**Fix.** A move that the switch met before any undone change was made keeps its recorded fate.

**Tried first.** Requiring the steps to reproduce the fate after each of them. That made this answer `in_flight`, and two right ones of `HardCausesTest` as well.

**Tests.** `HardMomentsTest`, seed 94000003. The seed was wrong before.

**Cost.** None seen.
