# Declared rules escaped the limit on steps

**Found by** a model reviewing release 0.1.0.

**How it showed.** One rule made a question run for minutes, or ended the node. Abandoned questions hung `status` and blocked SIGTERM.

**Cause.** A step counted as one, though it could build a list of 65,536 elements. Nothing limited the rows held, the time, or noticed an
interrupt.

**Fix.** A step is charged for the lists and texts that it handles (`ExpressionCost`), and a row for its size. A search may hold 200,000
derived rows. It stops after a minute of CPU, and when its thread is interrupted.

**Tests.** `EndlessRulesTest`; `ReadLimitsTest.oneMinute` and `aSearchEndsWhenItsThreadIsInterrupted`.

**Cost.** Such answers are `too_large`. The cost for ordinary rules was not measured.

The limit is on CPU and not on the clock, so that a busy node gives the same answers.
