# C6762: an emptied node ran out of memory on its debts

**Found by** a model testing memory at its limits.

**How it showed.** With 170,000 starts and a small heap, an emptied node died at every try.

**Cause.** A page of a survey had up to 50,000 heads, whatever the heap, and 250,000 debts came at once.

**Fix.** A page shrinks with the heap, so that three take a sixteenth of it.

**Test.** `DebtsTest.thoseOfThreePagesFitASmallHeap`. A page still ends only with a shard, so one shard's starts must fit.
