# C56: questions wait over a second in a cluster's first minute

**Found by** a model checking the promises. **Still open, and not attempted.**

**How it shows.** In the [check at 8bb561c](../runs/promise-check-8bb561c.md), 37 questions took 1.0 to 4.7 s, against P29's one second. All came in a cluster's first minute. The [check before it](../runs/promise-check-24b161f.md) had 43 such waits.

**Cause.** Probably that the JVM is still interpreting and compiling, on the cores that the work needs. That was not shown, and no timeout or retry was looked for.

**Left to try.** Profile that minute on idle cores. If it is the compiler, a node could ask itself questions before it serves, or start from an ahead-of-time cache with profiles.

**Test.** `checks/known-bugs/C56-cold-cluster-answers-slowly.py`, which is expected to fail. It has been run only on overloaded cores, where each node got half a core and the median wait was 8 s. So it has not yet told cold code from a busy machine.
