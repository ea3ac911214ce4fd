# W320: two judges disagreed about a faulty line that was edited and reverted

**Found by** a model checking answers against reruns ([replay-guesses.md](replay-guesses.md)).

**How it showed.** A deny was added, narrowed and widened again. `why` named the first text, and leaving only that record out of the history does not end the loss.

**Cause.** The manual had two meanings of "undo". docs/answers.md left a record out, and docs/causes.md put the previous content back.

**Fix.** There is one meaning, the one that an operator can act on: put back what was there before the change, and keep it so. By that the answer was right, since deleting the line ends the loss. No code changed.

**Test.** The expected failure demanded the other meaning, and contradicted the passing test beside it. `ReplacedTextsTest.puttingBackWhatWasThereBeforeTheNamedTextEndsTheLoss` replaces it, and does the named undo on the real engine. It would have passed before too.
