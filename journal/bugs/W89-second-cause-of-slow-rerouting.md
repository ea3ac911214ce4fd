# The oracle found a second cause of slow rerouting

**Found by** a model running generated incidents (seed 91000037).

**How it showed.** A link fails, and rerouting takes over 5 s. The link alone is confirmed. By the oracle, undoing the rack's first announcement would also have ended the loss.

**Cause.** The oracle's. It moves each write of a rerun to the time at which it really came, because an undo shortens the queues. The removal of the dead member never came, since a later bug cancelled it
on its way. So it kept the rerun's own pace, came within 5 s, and the loss passed as a transient. A deploy that was made after the asked moment thus changed the truth about that moment.

**Fix.** A write that never came gets the time that it has in the real run without any later step. The announcement may now go either way, as any cause does that holds only at a rerun's own pace. Diagnosis is unchanged.

**Tests.** `HardMomentsTest`, seed 91000037. It failed before.

**Cost.** One more rerun for each step of a delayed incident.
