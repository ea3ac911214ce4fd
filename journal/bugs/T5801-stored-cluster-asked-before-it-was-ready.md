# T5801: `StoredDataTest` asked nodes that served but were not ready

**Found by** CI at 21b97ef, at a load average of 110 to 235. On the fixture `1c5b57d`, `why` gave the verdict `cause` with `complete` false. The other readings matched.

**The cause is not proven.** The failure did not print `missing`, and the nodes' logs were not kept.

**The likely cause.** The test asked as soon as `/serving` passed. Until all nodes are level, one replica's old mark needs a second replica's word ([W3701](W3701-cut-off-node-hid-a-late-gap.md)), and every mark in a fixture is old.
A node that hears neither peer then names the device as `unreachable`, which is right.

On CI's jars and that fixture, with peers paused for 3 s from the moment of the first question:

| Asked | Paused | First answer |
|---|---|---|
| Once serving | None, or one peer | Complete |
| Once serving | Both peers | `unknown`, with `inventory` `unreachable`. The next five were complete |
| 8 s later | Both peers | Complete |

Each is one run. CI's answer still had its verdict, which a stall later in the question would explain. That form was not reproduced.

**The change.** The test waits until every node passes `/ready`, and demands the same of the first answer as before. A failure prints the reply's `missing`.

**What stays.** `/ready` does not promise that all nodes stay level. If both peers stall after it, an honest incomplete answer can still fail the test.

**Not taken.** Asking again until the answer is complete. That would hide a first answer that is incomplete for no good reason.
