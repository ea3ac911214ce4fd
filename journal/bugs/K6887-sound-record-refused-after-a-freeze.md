# K6887: two frozen nodes refused a sound record as bad

**Found by** [a model testing the clocks under faults](../runs/founding-and-progress-under-faults.md).

**How it showed.** Two of three nodes were frozen with their clocks for 5 s. A JSON record with the right time was then refused as "more than a second ahead", for good, and its writer ended.

**Cause.** A time counts as wrong once most nodes agree that it is ahead. The two were most nodes.

**Fix.** It is only put off until each of the closest live peers has been heard since, and while one's cluster time is ahead. A wrong wall clock moves no node's cluster time, so only a node that ran on can object.

**Test.** `ClockFaultTest.twoThatWereFrozenPutOff*`.

**Cost.** A record that really is ahead is refused up to 0.1 s later.
