# N44: a translation to a dead address in the same rack was `no_fault`

**Found by** a model making new faults on real switches.

**How it showed.** A flow translated a server's address to a mistyped one beside it. Every ping to it was lost, and the answer was a complete `no_fault`.

**Cause.** Packets counted as going the probes' way if they left by the same port with the same Ethernet address, whatever became of their IP address.

**Fix.** The new address is part of the way, so only probes that are translated to it speak for them. The answer names it.

**Test.** `BlindSpotsTest.probesDoNotSpeakForPacketsThatAreTranslatedOtherwiseThanThey`.

**Cost.** A healthy pair with such a translation is incomplete, unless the question is about other hosts.
