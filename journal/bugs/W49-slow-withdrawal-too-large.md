# A hijack that was withdrawn slowly became `too_large`

**Found by** a model testing the FRR adapter.

**How it showed.** When each router took a second to drop the route, the answer after the repair had no cause, after a long search.

**Cause.** The adapter states that a router has applied a change once it has been quiet for half a second. A route that stayed longer was
then neither late nor, with no version to blame, a bug. So no undo could take it away.

**Fix.** For rules that have no version, the key's next version outweighs the statements: if an earlier input set it off, the key was late.

**Tests.** `FilterCausesTest.aHijackThatIsWithdrawnSlowlyIsStillNamed`.

**Cost.** One more read for each key that disagrees with such rules.
