# C673: `why --save` failed against a node of a later release

**Found by** a model testing the clients, and as C703 by one testing upgrades. The command of 8018822 ended with `Unrecognized field "assumed"` against 1c5b57d.

**Cause.** Clients pass over unknown fields of a reply, but evidence was read strictly, and so was the answer in it.

**The fix.** The saved answer is read like any reply. If the rest has an unknown field, the saved answer is shown as such, since a diagnosis that ignored the field could be wrong. It costs nothing.

**Test.** `LaterEvidenceTest`.

**What remains.** The command of 8018822 still fails, and so do both scripts. Only a writer of its format, kept for its sake, could mend that. Upgrade the command with the nodes.

**Retired.** Releases before ca6e27d9 no longer run beside this one: see [K11](K11-older-node-ignores-a-second-switch.md). Both scripts are deleted.
