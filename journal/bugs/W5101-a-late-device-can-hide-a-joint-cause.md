# W5101: a late device off the way could hide a joint cause

**Found by** the test of [W5100](W5100-kept-findings-missed-a-switch-off-the-way.md). The policy behind it is older than that bug's cache.

**How it showed.** A line denies the pair. Undoing an older line would bring a permit, but only if a port of a spine off the way is down, and that spine's records are late.
The answer named the deny alone, and was complete and confirmed. Once the spine was heard, the same question named both lines as joint causes. The cause that was named was right both times.

**Cause.** Once some replay ends the loss, `MissingData` counted a device that is behind only if that replay had read it. It assumed that whatever else the device did would show on the switches.
That is false for a rule that is held back twice, by a line and by the late device. By reading, a late app or config source can do the same.

**Fix.** `UnheardPremises` takes each lookup that a failed replay made in a late device's base tuples, and gives it the opposite result: what was found goes, or one matching tuple is made up.
The device is named if that alone would not show on the way, and with the replay's undos ends the loss. It runs only for an answer that is otherwise complete, and makes at most 32 guesses.

| Option | Verdict |
|---|---|
| Count every device that a lead or a failed replay has read | No. Leads read every app and its workers, so any late one would make most answers incomplete. Failed replays alone read such a device in 211 of 312 searches |
| Count only switches whose tables a rule has read | No. It leaves apps and config sources, and names a switch that cannot matter |
| Count a late device only where a rule stopped at it and at one candidate | Chosen. A second replay stands in for a join that goes on past a failed premise, and also shows whether the packets would arrive |

**Cost.** No pinned digest changed, and no pinned count rose. As a worst case, every app was taken to be late, and every other device off the way that no proof had read.
None was named in 312 searches, of the pinned on-call questions and some of the generated ones. The 218 on-call questions then took:

| | Reads | Rounds | Replays |
|---|---|---|---|
| As pinned | 79,522 | 7,959 | 693 |
| All late | 79,577 | 7,981 | 761 |

It has not been measured in a live run, or on real routers.

**Left.** [W5102](W5102-only-late-records-lead-to-a-joint-cause.md). Review also found three limits of the fix:

- After 32 guesses it stops, and leaves the answer complete.
- Guesses spend the question's own work budget. Near a limit, they can turn a proven cause into an incomplete answer.
- A made-up tuple can reach `deviations().unlocated`, and make an answer incomplete without need.

**Test.** `LateJointCauseTest.aLateSpineIsNamedIfItsPortMayHaveGoneDown` fails without the fix, and two other cases have a late spine that must not be named.
The case of a port that may have come up passes without the fix too, so no test needs the guess that takes a tuple away.

## The limit of 32 guesses

A late device for which no guess is left is now named, so the answer is incomplete. Test: `LateJointCauseTest.aLateSpineIsNamedIfThereAreTooManyLookupsToGuess`.
