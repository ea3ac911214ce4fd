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
| The same, also when a later deploy edits a helper that the undone one began to read | 0 of 1,000 wrong. Chosen |

"Builds on" is read from the texts, so it errs both ways, and each has a check by replay:

- It may take too much. If the packets then die elsewhere, for want of what was taken along, the deploy is undone alone (`Trials.keepingWhatIsNeeded`).
- It may take too little. If the whole versions before and after the deploy give the packets the same entries, and the one before does not deliver them, the answer is incomplete (`WholeVersions`).

A wrong guess: that a later deploy is at fault too whenever its undo makes the drop go. The packets may only die sooner, for want of something else that it brought. Only the texts that the earlier undo takes are judged now.
