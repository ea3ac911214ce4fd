# The judges allowed sampling error on a share (T20), and took a refusal for loss (T21)

## T20

Once `loss.share` became the counted part of the pair's packets, `SpellCheck` and `Scorer` let it differ from the tables' share
by the sampling error: 0.23 where it had been 0.02 in one example, and without limit for an outage of under a second.
`JudgeTest` had lost its case of 0.45 for a true half.

**Rule.** The simulator counts what becomes of each scripted pair's packets (`TrueCounts`), apart from the agents. An observed
share must equal lost over sent, to six decimals, over the whole intervals since the loss last changed. The tables' share passes
only where docs/answers.md calls for it, and `PortWeights` now works that out for ports instead of allowing an error.

On the 36 seeds from 88100000, the first draft called 73 answers in 11 incidents wrong. Each was an exact count over slightly
other intervals:

| The answer left out, or kept | Why that is right |
|---|---|
| The newest interval, when asked live | Its counts have not been handed over yet |
| An interval just beside a change | Its packets may have met either table |
| The intervals before another leak came or went | This loss did not change |

What stays loose:

- Silent loss has no recorded edge, and diagnosis corrects a small count by the tables. Its share must lie between the true rate
  and a count whose edges are within 2 s and 200 lost packets of the true ones.
- Where a device has a gap, the count may lack a run of intervals that begins there.
- `Scorer` has no timeline of the loss. It accepts the scenario's share within 0.02, as it always did, or an exact count from
  any step since the causes. That count must still be within the sampling error of the scenario's share.

## T21

A 503 from `packets` was listed as a break of `no_silent_loss`, and so was a refused repeat of a question under
`deterministic`. They now read `no_silent_loss could not be checked: the cluster gave no answer about ...`, and still fail a run
that lists the promise.

## Unused seeds

Of 145 incidents (45 from 88200000, 100 from 88300000), one had a share ruled wrong: in 88300089 the answer counts across a
moment at which the judge takes the loss to have changed. Which of the two errs was not settled.
