# W2900: a line that only moved a transient's loss was the trigger

**Found by** `HardMomentsTest`, on seed 121000089. [The work of 0250e296](slow-repairs.md) had put it down to the judge, and loosened that.

**How it showed.** A rack's last path fails at 4.251 s. Before routing reacts, a line pins its route to a link that was already down, at 4.284 s. At 4.326 s the route is withdrawn. No packet arrives after 4.251 s, with or without the line.
A window that ended at 4.3 s named the line as the trigger. One that ended at 4.33 s named the failure, for the same outage.

**Cause.** An outage that a transient ran into takes its trigger from where its lasting loss began. In the short window the replay excused the transient, so the line seemed to add loss.

| Option | Verdict |
|---|---|
| Let the judge take either | It hides that two windows disagree |
| Always name the transient's failure | A deny that comes during a rerouting did begin its outage |
| **Chosen:** name the failure if the line is not among confirmed causes, and the transient was losing at least as much | The judge is unchanged |

**Test.** That row of `HardMomentsTest`, which failed before. Its label said that the line should be the trigger, and is reworded.
