# W164: with two allow-lists, the far one was taken to be harmless to every port

**Found by** a model, with random histories of filters and a brute-force truth.

**How it showed.** A port that neither leaf permitted was put down to the first default deny alone, whose undoing restores nothing. The other way round, [W145](W145-redundant-deny-confirmed-alone.md)'s fix named the far one for a port that had been unused at the near one.

**Cause.** A deny was harmless as a whole, once the few ports that reached it had proved unused.

**Fix.** A replay ignores it only for headers that some unused deny has been seen to take, and not if it stops the lost packets at an earlier switch than before. Without that, a sound permit on the near leaf was blamed, since removing it moved the loss to an unused deny (`aSoundPermitIsNotBlamedBesideADiscardOnOnePath`).

**Tests.** `MixedFiltersTest.bothListsAreNamedForAPortThatNeitherPermits` and `butNotTheFarOneForAPortThatWasUnusedAtTheNearOne`, seen to fail without the fix.

**Cost.** A permit that goes while another fault hides it is named too, used or not: see [W174](W174-permit-behind-a-blackhole.md).
