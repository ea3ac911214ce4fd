# N74: free text at the end of an FRR line was stored

**Found by** a model reading the masking as a critic.

**How it showed.** `neighbor X remote-as 2 ! login is Y`, `neighbor X shutdown message login is Y` and `match tag 5 ! Y` kept Y. A `#` comment after `match` was masked in the line's text, but stood in its tuple.

**Cause.** An understood line is recorded whole, and some patterns ended in "anything".

**Fix.** FRR refuses a line that ends in a comment (`vtysh -C` shows it), so such a line is no longer understood, and is masked like any other. A shutdown message is masked as a comment was.

**Test.** Five rows of `MaskingTest.anArgumentOfAnyShapeIsMasked`, and `aLineWithOptionsIsStillUnderstood`.

**Cost.** A shutdown message cannot be read in an answer.
