# N81: a second fault hid in the allowance for a fault on one path

**Found by** a model testing real networks.

**How it showed.** One spine discarded a rack's packets, and then the other's MTU was lowered. Lost probes jumped from under 10% to 38%, and the answer stayed complete, with the first fault alone.

**Cause.** [N28](N28-small-deny-hides-outage.md) lets one path take nearly all of a few flows, whatever it had been seen to take.

**Fix.** Once 200 probes have been sent under the window's last tables, those may lose that share, and four standard deviations more (`UsualProbeLoss`).

**Test.** `BlindSpotsTest.aJumpOfLostProbesUnderTheSameTablesIsASecondFault`, written with the fix.

**Cost.** A second fault still hides if it came before those probes, as in a window that begins after both, or beside a deny of one protocol. If a switch moves the flows to other paths with no change of its tables, the answer is incomplete.
