# W1361: an unlisted rack lost its second switch

**Found by** a model testing the fix of W1230. 8d13d32 has it too.

**How it showed.** A source on two switches was unlisted from second 10 to 30. A deny on the second from 17 to 27 gave a complete `no_fault`.

**Cause.** Only the `rack` tuple was prolonged over the break, and not the `attachment`s.

**Fix, test and cost.** Those of [W1360](W1360-where-an-unlisted-rack-is.md). The break includes the 3 s on each side in which the rack's other tuples are removed or written.
