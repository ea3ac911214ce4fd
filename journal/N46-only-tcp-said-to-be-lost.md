# N46: only TCP was said to be lost, while a second flow dropped the rest

**Found by** a model testing the fixes to the adapters. It came with the fix of N11.

**How it showed.** With DNS blocked for both TCP and UDP, a complete answer named both lines, and said that only TCP was lost.

**Cause.** The protocol was that of the first deny that the trace met.

**Fix.** If replay finds a further cause that is enough alone, and that the trace did not meet, it lies behind that deny. The loss then names no protocol (`OtherProtocols`).

**Cost.** Two drops of TCP in a row are given as a loss of all protocols, with both lines quoted. Earlier spells are not replayed, so they keep the first deny's protocol.

**Test.** `BlindSpotsTest.aLossIsNotOfOneProtocolIfASecondFaultLiesBehindIt`.
