# L1131: a restored cluster reuses an id that was numbered by the clock

**Found by** a model testing restores after a boot.

**How it showed.** After a backup, a boot gave an agent incarnation N, in milliseconds, and its restart gave it N+1. The backup was restored and an export with N recorded.
The agent got N+1 again, and a complete `explain` named an innocent line.

**Cause.** The fix of [L950](L950-incarnation-begun-again.md) gives agents the time in milliseconds, but a restore left out only the numbers up to its time in seconds.

**Fix.** A restore leaves out all up to its time in microseconds. Milliseconds would not do: an agent whose number is already above them is sent on to microseconds.

**Test.** `ManifestTest`.

**Cost.** In a newly restored cluster, the incarnations of agents and retirements have 16 digits. That is still below 2^53. A JSON writer that returns to such a device needs a higher number.
