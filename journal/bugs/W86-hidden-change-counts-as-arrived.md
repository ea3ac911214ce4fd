# A change that the fault hid counted as arrived once one app had stated it

**Found by** a model running generated incidents (seeds 84000006 and 84000017).

**How it showed.** A rack's announcement is removed, and its last link is then shut by a rollout of 37 s. Both were confirmed as causes, although without the removal the shutdown would
not yet have taken any route. In the second seed a bug that keeps a dead member is named, in a set, while sound rerouting would still have been on its way.

**Cause.** The routing app has nothing to send for the hidden change, and says so at once. A replay took that statement to cover the writes that only the replay makes, though two other apps
had yet to state the same change. Besides, a change to an input counted only if it added or removed a tuple, or altered a field named `action`, `via` or `to`. This one altered a `class`.

**Fix.** A change is under way while any app that it reaches has yet to state it, or an entry is late for it (`ChangesUnderWay`). Each replay is repeated as if that change had reached only the entries
that cite it (`UnheardChange`), and the answer is `in_flight` if the outcome differs. There, every field of an input counts.

**The second seed was settled in the oracle, not in diagnosis.** The failure has no write in any app, all have stated it, and the four named undos do end the loss. No record can say how long rerouting
would have taken. The judge always let such a bug go either way as a single cause, as [accuracy](../decisions/truth-at-every-moment.md#what-may-go-either-way) says, and now does so in a set too. That is more lenient than before.

**What no fix can reach.** A hidden change that no app has any write for leaves the records of one that arrived at once.

**Tried before.** Taking the app's statement to all switches is as early. Doubting every hidden write would leave `in_flight` for good any answer with two faults on one entry.
Asking only the apps that feed the replayed rules was a wrong guess too: the one that lags may be beside them.
Counting every field for the cuts in time as well cost seed 83000110 its complete answer, and so did, for 70000373, taking the change from entries whose records fit only with it.

**Tests.** `HardMomentsTest`, both seeds. They failed before.

**Cost.** More answers are `in_flight` while changes are on their way.
