# N46: only TCP was said to be lost, while a second flow dropped the rest

**Found by** a model testing the fixes to the adapters. It came with the fix of N11.

**How it showed.** With DNS blocked for both TCP and UDP, a complete answer named both lines, and said that only TCP was lost.

**Cause.** The protocol was that of the first deny that the trace met.

**Still open.** `BlindSpotsTest.aLossIsNotOfOneProtocolIfASecondFaultLiesBehindIt` is expected to fail.
