# N1530: a setting that changed while the OpenFlow adapter stood still was vouched for

**Found by** a model testing the fixes of the adapters.

**How it showed.** The adapter was stopped for 8 s, and a switch was set to drop fragments. `why` about the pause was a complete `no_fault`, with 16 of 16 large pings lost.

**Cause.** A late round left a gap only if it brought news. What is only polled brings none if it was undone, and the handling of fragments never counted as news.

**Fix.** Any round of over 2 s is recorded as a selective entry for its whole length (`UnreadSettings`).

| Not chosen | Why |
|---|---|
| Count the setting as news | It misses one that is undone in the pause |
| A gap for every late round | The flows are still known. An idle switch on a busy host would be restated, and answers that name a line would lose their completeness too |

**Test.** `OriginsTest.aTimeInWhichNoSettingCouldBeReadIsNotVouchedFor`.

**Cost.** No `no_fault` for a window in which the adapter, the switch's daemon or the way between them stood still for over 2 s. A fault that loses only some packets is incomplete in such a window too.

**Not covered.** A pause that begins in the instant between the check and a record of the same round, since the entry cannot be dated before that record. This is by reading, and was not shown.
