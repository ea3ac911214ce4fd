# Apps that declare no rules got wrong answers

**Found by** a model reviewing release 0.1.0.

**How it showed.** 86 of 7,126 answers were wrong, 47 of them `unexplained`. The example's tests pinned two such answers as right.

**Cause.** The search stopped at a version that was undone, and never reached the removal under it. And citations say only what a tuple was
made of: not what had to be absent, what else would have made it, or what a list is without one member.

**Fix.** The search now goes on to the version that an undo uncovers. Where citations cannot decide, `RulelessDoubts` makes the answer
incomplete and names the app; [the guide](../../docs/integration.md#what-declaring-rules-adds) lists the cases. To find a hidden second reason
it reads the control plane's records since the fault, and looks for a tuple that nothing cites and that names the same switches or prefixes
as one that the replay moves. With no cause the answer is never `unexplained`.

**Tests.** `HiddenReasonsTest`; the example's `DiagnosisTest`, whose two wrong answers are now a cause and an incomplete answer.

**Cost.** Some right answers became incomplete, and so does any whose app made over 10,000 records since the fault. Speed was not measured.

Doubting every later change would be sound, and leave no complete answer on a busy network. Matching by names is a judgement: a second
reason that shares no name with what it blocks is not seen, which is one reason why these answers are never `confirmed`.
