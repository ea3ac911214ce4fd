# L1516: a freed id took the content of a returning node's failed write

**Found by** a model testing the fix of [L1200](L1200-freed-ids-take-other-content-through-a-late-node.md).

**How it showed.** A node was cut off as it took a write, which failed. Other content for the id was acknowledged, expired, and was freed with its stream. After the node's return all three showed the failed write.

**Cause.** A replica kept a freed stream from being copied back only if the peer's copy ended exactly where its own had. Any other copy came back, with its tail.

**Fix.** A replica that has freed a stream of changes takes nothing from a copy that is confirmed less far, neither by copying nor by a vote. A node drops an unconfirmed suffix once every peer has said that it freed the stream.
A copy that is confirmed to the end and has more is still taken, since a late spool may have been acknowledged there.

**Not taken.**
- Going by the stubs' list of incarnations, which survives a restart. It also names those that stay, so a replica that is being refilled would never copy them.
- Dropping the suffix on one peer's word. Its end may have been acknowledged with the other.

**Test.** `ReturnAfterFreeingTest.itGivesUpItsCopyAndItsFailedWrite`.

**Cost.** While one peer is down the suffix stays, and reads of that device's end cannot be made certain on the returned node.

**What is left.** [L1475](L1475-restarted-peer-copies-a-freed-incarnation-back.md).
