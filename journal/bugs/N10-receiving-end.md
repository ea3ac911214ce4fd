# N10: the receiving end of a link was never looked at

**Found by** a model reviewing release 0.1.0.

**How it showed.** A deleted port, or a shut interface, was `no_fault` while the sender kept its carrier.

**Cause.** The rules see one switch's tables.

**Fix.** `Tracer` ends a branch at a next hop that has a `port_down` towards the sender, as it does at a dead switch. One that is only `inferred` stops nothing.

The FRR adapter records one for an interface that a line shuts, once the far end is seen to keep its subnet
(`BeyondTheRulesTest.aShutInterfaceIsDownThoughTheFarEndKeepsItsCarrier`).

**Test.** `SpellsTest.aPortThatIsDownReceivesNothing`.

**Cost.** One more select at the last switch of a path, in a batch that is read anyway.

The walk that checks random flow tables made the same mistake, and flagged 8 of 270 answers after this fix. Once it too looked at both ends, it agreed with all of 928.
