# W129: a removed permit's outage was `never_worked` once the default deny was lifted

**Found by** a model testing the answers.

**How it showed.** A permit went, and the default deny was removed to end the outage. Afterwards the answer named the deny alone, from the first record.

**Cause.** Standing loss was set apart only if it lasted to the window's end.

**Fix.** If the window's first spell ended at a deny, the walk back starts from the last moment at which it was whole. The split is kept only if the other loss was at the same entries.

**Tests.** `AllowListEditsTest.aRemovedPermitIsStillNamedOnceTheDefaultDenyIsLifted`, seen to fail without the fix.

**Cost.** One more walk back for a repaired deny.
