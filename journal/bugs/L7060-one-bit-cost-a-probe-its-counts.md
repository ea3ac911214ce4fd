# L7060: one flipped bit cost a probe all of its spooled counts

**Found by** a model testing the adapters on Open vSwitch.

**How it showed.** A probe spooled 24 s of counts and was killed, and one bit flipped. The next process sent the spool, and all 24 s were a gap for good.

**Cause.** The sound blocks were saved, but never under a mark. A batch of blocks had one only if it reached the stream's end. After the damage marks wait for a gap's record, and the state stream that would hold it had ended.

**Fix.** A batch goes with the mark that was spooled with its last run. Each run notes how far the runs before it reach, so the damaged time is known, and the device's next incarnation records it as a gap (`LeftoverGaps`).

**Test.** `SpoolDamageTest.theNextProcessVouchesForTheTrafficAroundTheDamage`.

**Cost.** About 20 bytes a run, in fields that earlier releases ignore.

**Not chosen.** To guess the damaged time from the runs on either side. Blocks are not in order of time, and a gap that is too short is a false loss.

**What is left.** The time after the damage stays a gap if the spool is of 0.2.0, or the next process never opens the device, or dies before the gap is saved.
