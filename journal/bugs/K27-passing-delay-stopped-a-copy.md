# K27: at full load, a node that was dead for 40 s needs over a minute to catch up

**Found by** a model running `oncall.yaml`.

**One cause.** The rest after a fetch was its size over the rate allowed as it arrived. A moment's delay allows 64 KiB/s, so a fetch of 4 MiB could stop its queue for a minute. [K26](K26-returned-node-copied-too-slowly.md) is another.

**The fix.** The rest follows the rate of each moment.

**Test.** `PassingDelayTest`: a second of delay cost 10.6 s, and now costs under 4.

**Still open.** Catching up [takes 77 to 88 s](../runs/oncall-bb1402a.md), where 1c5b57d takes 89 to 132. It ends only after the load does, 71 s after the return.
While seven tenths of the live packets are shed there is no capacity for old ones, and copying them would shed more.
