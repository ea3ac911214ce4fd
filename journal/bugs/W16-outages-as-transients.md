# W16: real outages passed as transients

**Found by** a model reviewing release 0.1.0.

**How it showed.** A deploy blackholed a rack for 4.9 s, or a route was away 4.9 s of every 5, and the answer was `no_fault`.

**Cause.** Any loss under 5 s was a transient. Later code required a failure (transients.md), but still judged each alone.

**Fix.** Only loss that a failure began can be a transient, and a window's transients at one site are spells if they last over 5 s together.

**Test.** `SpellsTest.transientsAtOnePlaceAddUp`, `ReroutingTest`.

**Cost.** A long window can turn many harmless flaps of one link into a spell.
