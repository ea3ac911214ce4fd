# W6654: `why --html` saved nothing behind a closed pipe

**Found by** a model that held the lists to `why`. With `| head -1` it said "Broken pipe", and wrote no file.

**Cause.** The file was written after the answer had been printed.

**Fix.** It is written whether or not that printing fails. Writing it first would hold the answer back for the post-mortem's further questions.

**Test.** `AnswerWordsTest.aPostMortemIsSavedThoughNobodyReadsTheAnswer`.
