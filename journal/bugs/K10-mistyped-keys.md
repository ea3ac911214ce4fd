# K10: a tuple whose key has the wrong type is taken for absent

**Found by** a model reading the manual's caveats.

**How it showed.** With `member(group: 7)` and a route via `"7"`, a complete answer blamed an empty group. A `next` that was a number made the question fail.

**Cause.** Members are read by their group's value, and only tables with an action were checked for types.

**Fix.** A trace that looks up a name of digits also reads that number, in the same batch. `EntryCheck` checks every table, so the answer names the record, and is incomplete.

**Test.** `MistypedKeysTest`.

**Cost.** One more read for each group or port whose name is a number. Earlier evidence of such a fabric lacks it, and shows its saved answer.

**A second fix.** No read by key finds a tuple that lacks that field, or an `attached` with no readable prefix, so a complete answer blamed an absence. Where a fault's packets are lost for want of a member, link or attachment of which the switch has no record,
not even a removal, `KeylessEntries` reads that one table whole and names such tuples. It costs a read by key for those faults, and seldom the table.

**What was left then.** Such a tuple beside sound ones is still not found, nor is one on another losing switch than the first, and only `why` looks. Reading whole tables would cost every question, and refusing such tuples would stop programs that have
a relation of the same name. A `link` to a switch that is named by digits alone is read, but named only if the trace gets there. A tuple that is found and lacks another field still makes the question fail.

**The third fix.** `why` checks the members of every switch on the path, and the links and attachments of every switch that loses packets for want of one. The index already holds keyless entries apart, so a switch that it follows costs no read.
A member with neither `group` nor `next` may be of another relation, and is named only where a group is empty.
`EntryCheck` now takes any tuple with a part of a table's key, and any `port_down`, for an entry. One that lacks a field is named in an incomplete answer, and the trace passes over it, as it did over a mistyped one.

**Not chosen.** A filter that asks a replica for keyless rows alone. It would spare the transfer, but the stored postings cannot find a missing field, and the previous release could not answer it.

**Tests.** `aMisspelledMemberBesideASoundOneIsNamed` was expected to fail. `anEntryThatLacksAFieldIsNamedOnAnySwitchOfThePath` is new. `PipelineTest` demanded the error, and now demands that `EntryCheck` names the field.

**Cost.** For each switch that the index does not serve, as in an old window or with `--save`, one read of all its members, in one batch. It was not measured at scale. Earlier evidence lacks those reads, and shows its saved answer.

**At scale.** An aggregation switch has 5,000 members. When late marks made questions pass the index over, those reads took 22 to 36% of their CPU. Late marks [no longer do that](../decisions/answering-as-of-the-feed.md).
And an index that is behind, or too young for the window, still spares the read if a replica says that the members have not changed since. `FedAnswersTest` limits the records that a question reads.
