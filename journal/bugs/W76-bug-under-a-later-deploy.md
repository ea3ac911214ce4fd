# An undeclared bug under a later deploy's tuple was left out

**Found by** a model running generated incidents (seed 83000110).

**How it showed.** Version 1.1 broke a rule and wrote a harmful tuple. Version 1.2 wrote another on the same key. The answer named 1.2 alone, in a complete answer.

**Cause.** A replay put the displaced tuple back only if its rule was known to be broken, and nothing had looked at that tuple.

**Fix.** When a replay frees a key, the version that was displaced is held to its rule: when it was made, and else just before it went.

**Tests.** `HardMomentsTest` (83000110). The seed was seen to fail by the generator, and the test was not run before the fix.

**Cost.** A few reads for each freed key. Not measured.

I first judged it only just before it went. The second fault was on its way by then, so the bug seemed to be of version 1.2.
