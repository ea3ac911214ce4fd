# W107: after a sweep, a complete `why` dated a loss too late

**Found by** a model checking the promises.

**How it showed.** A rack's two prefixes were denied 50 minutes apart, on two switches. Once the first switch had been swept, `began` was the second deny's time.

**Cause.** Only the prefixes that were seen to lose packets at the spell's first moment were followed back. The other was dark then, because its switch's history had expired.

**Fix.** A prefix whose tables are unknown from that moment until its own loss shows is followed back too, which leaves `began` unknown.

The first attempt asked whether its packets were seen to die at such a switch. But expired tables may also seem to deliver.

**Tests.** `SpellsTest.oneFamilysLossMayHaveBegunInExpiredHistory`, seen to fail without the fix.

**Cost.** Such answers have no `began`.
