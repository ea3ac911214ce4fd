# L56: a gap that a kept record cites was freed

**Found by** a model reading the docs against the code.

**How it showed.** A dropped change has its gap's id, and other records cite that. Once nothing else was left of the incarnation, `explain` said `expired` of an ancestor that should stay.

**Cause.** Each replica [freed](C05-streams-are-never-freed.md) a stream of gaps by itself, and only the mark knows what is cited.

**Fix.** The mark also follows citations into ended incarnations, and each round tells the nodes which have none. A stream that holds gaps is freed only if it is among those. A node that has not been told keeps it.

**Test.** `LoneNodeTest.anIncarnationOfGapsIsFreedUnlessOneIsCited`, not run without the fix.

**Cost.** One more call in each round, between upgraded nodes. A cited gap keeps its stream.
