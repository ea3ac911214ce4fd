# W6200: all replies vanished, and the answer was "no fault"

**Found by** a model testing the answers of `why` on one healthy node.

**How it showed.** A switch silently lost every packet of the reverse pair. `context.way_back` was null.

**Cause.** The way back had its own search for loss, which read only tables.

**Fix.** It takes the reverse question's losses: see [the laws](../decisions/laws-of-why.md#the-way-back).

**Test.** `WayBackTest.repliesThatVanishSilentlyAreLostToo`.

**Cost.** Two more reads of counts. They first took a round of their own, which failed `FedAnswersTest`. They now travel with the pair's, and a node's question takes 2.2 rounds, where it took 2.1.
