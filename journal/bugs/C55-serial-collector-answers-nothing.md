# C55: a well-filled node with the serial collector answered `too_large` to a simple question

**Found by** a model testing the fix to [C02](C02-one-question-ends-every-node.md), which caused it.

**How it showed.** With 192 MiB and 20,000 devices, one deny on 16 switches was `too_large`, asked alone.

**Cause.** The heap's fullness was that of its old generation, which under that collector is two thirds of it. So 55% of the heap counted as full.

**Fix.** It is no more than the share of the whole heap that is in use.

**Test.** `JvmHeapTest`, on real heaps with both collectors. The serial one was seen to fail.

**Cost.** None.
