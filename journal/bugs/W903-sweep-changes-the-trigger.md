# W903: after a sweep, the trigger is a line that began nothing

Found by a model testing retention. A deny took over from a blackhole, and became the trigger once the beginning had been swept.

**Cause.** An undated loss's sole cause was its trigger unless an entry on the *present* way was newer.

**Fix.** It is not if the packets were already being lost when it took effect, or if a later change altered their routes or filters before the loss first shows. The answer then says `expired`.
The second test alone, which was the first guess, left the script failing: there the kept records show the loss from before the cause.

**Test.** `UnheardSwitchesTest.aCauseThatTookOverBeforeASweepDoesNotBecomeTheTrigger`. **Cost.** One replay and a round of reads for an undated loss.
