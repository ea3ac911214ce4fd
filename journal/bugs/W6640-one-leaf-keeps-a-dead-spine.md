# W6640: "No incidents" while one of 17 leaves kept a dead spine

**Found by** a model that held the lists to `why`. A spine died, and every leaf but one rerouted at once. With 16 racks the loss was listed.

**Cause.** The pairs that met the dead spine were one group. Two samples of it were transients, and so all were taken to be.

**Fix.** Pairs are divided by how long they stayed at the drop. Only those that left within a transient's time are cleared by samples, and no sample clears a pair with counted loss.

**Test.** `WideIncidentsTest.oneSwitchThatIsSlowToRerouteIsNoTransient`.
