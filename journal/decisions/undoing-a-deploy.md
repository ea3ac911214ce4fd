# Undoing a deploy that later ones build on

An undo put back the previous text of each rule that a deploy had changed, and left every other rule at its newest. With refactorings in between, that ran programs that never were
(W780 to W783). `HarmlessDeploysTest` puts up to twelve refactorings around one loss, each of one to three versions.

| Option | Result |
|---|---|
| Rule by rule, as before | 39 of 60 seeds wrong |
| Always go back to the whole version before | Not built. Of two separate bugs it names only the first, and it finds none if the pair needs something that a later version added |
| Rule by rule, then walk back through whole versions to the first that loses the packets | Not built. If 1.1 and 1.2 each have a bug at one switch and 1.3 mends the first, it blames the mended one |
| Only a gate, which makes the answer incomplete | Not built alone. The records do decide these cases |
| Take along the deploys that build on the undone one | 4 of 60 wrong |
| The same, also when a later deploy edits a helper that the undone one began to read | 0 of 1,000 wrong, but it caused W1000 and W1002 to W1005 |
| The same, but only added rules take over, and a deploy is cleared if those that it takes along cure alone | Those five pass, and 39 of 1,000 are wrong |
| Keep a later edit if it has the same effect on the entries without the deploy | Not built. A second bug that the first one hides has no effect either, and looks just like the clearing away of an old group |
| A three-way merge within a rule's text | Not built. It gives texts that nobody wrote, and an answer shows the text to put back |
| Take along single edits, and settle each conflict by replay | 0 of 1,000 wrong. Chosen |

## The definition

Undoing a deploy is what `git revert` would do, rule by rule. Its edits fall into *steps*, which stand or fall together. A step is in conflict if later edits rest on it, and then there are two ways out: all of them go, or all stay.

- They go, unless a replay says otherwise.
- They stay if undoing only the later edits ends the loss too. So a deploy gets no credit for another's bug.
- They stay if the rest of the deploy's undo ends the loss only then. So it gets no blame for undoing another's mend.

A step in no conflict may stay too, if the pair needs it. That takes evidence that the whole undo trades one loss for another: some input decides the loss on one side only (W1141).

The texts may still hide a link. If the whole versions before and after the deploy give the packets the same entries, and the one before does not deliver them, the answer is incomplete (`WholeVersions`).

## What each part gained

`TangledDeploysTest` has six jobs in two apps. Their refactorings overlap, and share deploys with up to three bugs or a mend.

| Added | Wrong causes |
|---|--:|
| Edits, steps and the two ways out | 68 of 400 |
| Variables numbered; a copy rests on its original; a removal is overwritten by its heir's next edit; a step is judged again once a later edit is found at fault. The generator began to reword rules here | 32 of 400 |
| Heads with other constants never hand over; an earlier deploy yields only if it takes the later one's *fault* along | 14 of 400 |
| A copy made in the same deploy counts. One spine had lacked its statements in the test, which left answers `in_flight` | 9 of 1,500 |
| No guess that a rule which came as another went replaces it | 1 of 1,500 |
| A new rule's entries are judged without the rest of its step | 0 of 1,500. Of 1,000 unused seeds, 2, and 1 incomplete |
| A rule that came as another went replaces it, if it gives these packets nothing | 0 of those three. Of 1,000 more, 4, and 18 incomplete by a slip in `WholeVersions` |
| Only if both read the same relations; a renumbering is no effect; a step also stays if the cure does not need it | 0 of those 2,000. Of 1,000 more, 1 |
| Two rules that one successor replaces are copies (W1076) | 0 of those 1,000. Of 2,000 more, 2 |
| An idle rule takes over only if none is seen to | 0 of those 3,000. Of 3,000 more, 1 |
| And only if both draw on a common input | 0 of the last 3,000. Of 3,000 more, 1 |

That one is [W1276](../bugs/W1276-renamed-group-among-bugs.md), and is open. For W1076, letting any rule that goes in the same deploy take over broke another seed, and was taken back.

## Wrong guesses

- That a rollback is a later edit like any other. While entries outlive it, its undo can seem to end the loss, which cleared the buggy version (93100040).
- That a later deploy is at fault too whenever its undo makes the drop go. The packets may only die sooner, or a still later edit may be the fault.
- That two deploys of which one takes some of the other along cannot both be causes. They may share only a renumbering.
- That a rule which is added as another is removed is that one renamed. A deploy may as well do two unrelated things.
