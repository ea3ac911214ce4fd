# N60: an edit to the ports that ARP is flooded to went unseen

**Found by** a model testing the fixes on real networks.

**How it showed.** A group of type `all` lost a bucket, or a flow with two outputs got another. Servers that had not talked lately lost every ping, and the answer was a complete `no_fault`.

**Cause.** Neither is modelled, and the records were the same before and after.

**Fix.** ARP's exits include each bucket of such a group, and an unmodelled effect names its outputs.

**Test.** `OriginsTest.anEditToWhereArpIsFloodedOrReceivedIsAChangeToArp`, which failed before.

**Cost.** An unmodelled flow's text is longer. An edit within a bucket that does more than one output was still not seen: [N67](N67-edit-inside-arps-group.md).
