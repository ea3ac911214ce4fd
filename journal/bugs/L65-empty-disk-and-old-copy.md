# L65: after one emptied and one copied disk, a progress line vouched for lost records

**Found by** a model testing the operator's tools.

**How it showed.** c was down, and b's data folder was copied. a and b acknowledged a record. Then a started empty, and b from its copy. The writer's next progress line was acknowledged, and the device read as complete without the record.

**Cause.** For [L47](L47-progress-after-two-lost-disks.md), a disk counted as lost only if some node remembered a later state of it. Only a had remembered b's. But b knew that its files were a copy.

**Fix.** Beside a disk that is known to be lost, a copy counts as the second (`DiskDoubt`). Either node may catch up first, so a copy also says so in its answers to surveys. A node now also goes by its own memory of a peer, and not only by what others tell it.

**Test.** `GuessedEndTest.orIfOneIsEmptyAndTheOtherACopy*`, which failed before in all six orders of starting, and the finder's script.

**Cost.** If one node is emptied while another is moved by copying, JSON writers meet L47's refusal although nothing was lost. One new field in `Heads`.

## Copies alone

Two or three old copies, of which no running node remembers a later state, have the same files and messages as nodes that were stopped and moved by copying. `GuessedEndTest.orIfBothAreSuchCopies` is expected to fail.
Counting them would be a change of one line. But every cluster that is moved by copying would then refuse its writers' progress lines, and for good any incarnation that begins with one, and programs that follow the docs would stop. `aClusterThatIsMovedByCopyingHasLostNothing` holds that side.

**Since then:** [copies alone now count too](../decisions/disks-that-go-back.md).
