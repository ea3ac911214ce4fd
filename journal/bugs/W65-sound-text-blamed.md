# Without rules, the text that an edit spoiled was blamed beside the edit

**Found by** a model's checker of random rule programs (seed 910014, `undecl`).

**How it showed.** A harmless line was edited into a harmful one. Both versions were named, as joint causes, in a complete answer.

**Cause.** The faulty route also cited a tuple that the first text had made and the edit had left as it was. Replay by citations took that
tuple away with the first text, and the route with it.

**Fix.** Where undoing an edit delivers the packets, the text that it brings back is sound. An earlier text of that line is then no cause,
unless rules that the app keeps to show that it is, as they can for a full table.

**Tests.** `HiddenReasonsTest.theTextThatAnEditSpoiledIsNoCause`, seen to fail first.

**Cost.** None known.
