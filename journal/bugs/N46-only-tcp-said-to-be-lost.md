# N46: only TCP was said to be lost, while a second flow dropped the rest

**Found by** a model testing the fixes to the adapters. It came with the fix of N11.

**How it showed.** With DNS blocked for both TCP and UDP, a complete answer named both lines, and said that only TCP was lost.

**Cause.** The protocol was that of the first deny that the trace met.

**First fix.** If replay found a further cause behind that deny, the loss named no protocol. That gave two drops of TCP in a row as a loss of all protocols, and left earlier spells, which are not replayed, with the first deny's protocol.

**Fix.** The stopped packets are traced again for each protocol that a deny names, and once for all the others, over tables without the other protocols' denies (`OtherProtocols`). The DNS block now reads as port 53 for TCP and for UDP.

**Cost.** Three or more further traces for a loss that has such a deny, and none otherwise.

**Tests.** `BlindSpotsTest.aLossIsNotOfOneProtocolIfASecondFaultLiesBehindIt`, and `twoDeniesOfOneProtocolLoseNoOther` with the three after it, which failed with the first fix.
