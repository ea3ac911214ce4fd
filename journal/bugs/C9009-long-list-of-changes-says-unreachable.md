# C9009: a long list of changes called a healthy repository unreachable, and could not go on

**Found by** a model's stress run, with 30,000 edits in one request. **Fixed.**

**Cause.** The request passed its share of the heap, after which its reads were `too_large`. That had three effects:

- `Restatements.versions` took the empty result for an unreachable replica.
- `Rewind` ended that device's records. The page took this for the end of the window, and gave no `next`.
- Other devices were read on, so a `next` from them would have passed over the first one's changes.

**Fix.** The reason comes from the read's coverage. The page ends at the first read that is too large, before the batch that needed it, and `next` is its last record.
A first batch is kept even so, since a page must move on. It may then list a restatement as a change, in a list that says `too_large`.

**Not taken.** Giving each batch's memory back would make longer pages. But the reply holds the records too, and the limit is there for that.

**Test.** `ChangeSearchTest.aListThatRanOutOfMemory*` runs out at five places, with two repositories, and wants each change once.
