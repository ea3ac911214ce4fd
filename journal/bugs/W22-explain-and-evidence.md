# `explain` answered another question than was asked

**Found by** a model reviewing release 0.1.0.

**How it showed.** `--at T` answered for an earlier time when the device was a little behind. A key of an earlier incarnation, `k=1.5` and the text
100 had "never" been held. `why --from` did not say that its answer differed from the saved one. Names with `../` and long keys got status 400.

**Cause.** The pull-back to the device's mark applied to a stated time. Only the current incarnation was read. The command guessed one type for each
word. The two answers were never compared. Armeria's defaults limit a query.

**Fix.** - A stated time stays, and the answer is `lagging` until the device vouches for it.
- With no version in the current incarnation, the last one before is shown. If it went with a restart, no record says why, and the answer is
  incomplete (`gap`).
- The command tries each reading of a word that could be JSON or text.
- `why --from` notes a difference, with the saved answer's first line.
- A query may hold `..`, and be 1 MiB long.

**Tests.** `ExplainTest.aStatedTimeIsNeverMovedBackToTheMark` and `aKeyOfAnEarlierIncarnationIsFound`, `WhyTest`, `OddNamesTest`.

**Cost.** `explain --at now` is mostly incomplete; without `--at` it is as before. A key that was never held takes up to 64 requests.
