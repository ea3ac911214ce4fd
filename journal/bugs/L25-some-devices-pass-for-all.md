# Some of the devices passed for all

**Found by** models testing the operator's tools and the core, and a stress test.

**How it showed.** A node with a full disk kept an old map, and called 36 of 41 devices complete. After a crash of all nodes, `status` was complete
with none of 6,000, and a backup saved 1 of 6,001.

**Cause.** The list was judged by the asker's map, whatever its peers' was. And a node lists only what it has confirmed, which it saves lazily.

**Fix.** The rule in [L18](L18-empty-nodes-list-nothing.md). Nodes with another map are no witnesses, and unconfirmed devices keep the list incomplete
until they are decided.

**Tests.** `DeviceCensusTest`: `nodesWithAnotherMapAreNoWitnesses` and `aDeviceThatIsNotConfirmedAgainAfterACrashKeepsTheListIncomplete`.

**Cost.** A node that is stuck on an old map takes a second to say that its list is incomplete. After a crash `status` waits up to 5 s for the tails
to be confirmed.

The script with a full node timed out waiting for `/ready`, which is stricter than it was, so only the test above shows that part.
