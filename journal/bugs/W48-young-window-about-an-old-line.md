# W48: a young window about an old line was `expired`

**Found by** a model testing the core.

**How it showed.** A deny had just passed `changes.age`, and still dropped everything. A window that ended 5 s ago was complete before the sweep. After it the answer named the same line, but was `expired`.

**Cause.** A complete answer must repeat with the same vertices, and those hold the working flow from just before the loss. All of a switch's tables counted as unknown before its floor, even if the sweep had taken nothing from them.

**Fix.** Of a key's old versions a sweep keeps the last, the first alike, and the one which that replaced. So what is left shows from when on nothing is missing. `QuietKeys` gives each select the floor of the keys that it matches, and the search for a loss's
beginning reads through it. The answer is then the one from before the sweep, unless an entry on the way has changed twice, or been issued again, between the loss and the floor. That time is really gone, and a repeat says `expired`.

| Other way | Why not |
|---|---|
| Never take the working flow from long before the window | Loses the best comparison for every old loss |
| A floor for each relation, in the stubs | Routes change on every real switch, so it would help only quiet ones |
| Floors by key for the whole question | Many reads begin at time 0, and nothing shows what came before the oldest version that is kept |

On 1,085 questions about losses in 400 random histories, each swept midway, repeats that were complete went from 315 to 764, and each had the same vertices. The beginning was found for 785, where it was 315, and was never wrong.

**Tests.** `SweepEdgeTest.aYoungWindowAboutAnOldLineIsComplete`, which was expected to fail, and `anEntryThatWasIssuedAgainMayHaveLostTheVersionOfThatTime`. Three other cases there had a floor over tables that had lost nothing. They now have an entry that came and went, and expect what they did.

**Cost.** One more select for each table that a look back reads below a floor; not measured. Where 0.1.0 swept, the switch's floor still counts.
