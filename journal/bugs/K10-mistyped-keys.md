# K10: a tuple whose key has the wrong type is taken for absent

**Found by** a model reading the manual's caveats.

**How it showed.** With `member(group: 7)` and a route via `"7"`, a complete answer blamed an empty group. A `next` that was a number made the question fail.

**Cause.** Members are read by their group's value, and only tables with an action were checked for types.

**Fix.** A trace that looks up a name of digits also reads that number, in the same batch. `EntryCheck` checks every table, so the answer names the record, and is incomplete.

**Test.** `MistypedKeysTest`.

**Cost.** One more read for each group or port whose name is a number. Earlier evidence of such a fabric lacks it, and shows its saved answer.

**A second fix.** No read by key finds a tuple that lacks that field, or an `attached` with no readable prefix, so a complete answer blamed an absence. Where a fault's packets are lost for want of a member, link or attachment of which the switch has no record,
not even a removal, `KeylessEntries` reads that one table whole and names such tuples. It costs a read by key for those faults, and seldom the table.

**What is left.** Such a tuple beside sound ones is still not found, nor is one on another losing switch than the first, and only `why` looks. Reading whole tables would cost every question, and refusing such tuples would stop programs that have
a relation of the same name. A `link` to a switch that is named by digits alone is read, but named only if the trace gets there. A tuple that is found and lacks another field still makes the question fail.
`aMisspelledMemberBesideASoundOneIsNamed` is expected to fail.
