# Untouched lines of a prefix-list without `seq` were blamed

**Found by** a model reading a public report on MetalLB.

**How it showed.** Deleting one permit recorded every later one as edited.

**Cause.** An entry's value held a number taken from its position. Knowing the entry by its text hid that in the repro, but the edits were still
recorded.

**Fix.** `ListOrder` numbers an entry by what it says, narrowest first. Only one that must overrule a narrower entry below it gets another number.

**Tests.** `BeyondTheRulesTest.inAListWithoutNumbersOnlyTheRemovedEntryIsBlamed` and `inSuchAListAWideDenyThatMovesUpOverrulesThePermits`.

**Cost.** The recorded `seq` of such entries is not FRR's.

**Mixed lists** at first kept FRR's numbers, and so the bug: a list often ends in `seq 100 deny any`. Now the entries are put in FRR's order, the numbered ones keep their
numbers, and the rest are numbered as above. None gets less than FRR's number, so each stays after the numbered entries that it follows. The first test has such lists too.
