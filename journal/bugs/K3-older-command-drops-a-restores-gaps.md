# K3: an earlier release's `backup` lost the gaps of a restore

**Found by** a model reading the manual.

**How it showed.** The copy then vouched for history that the first restore had lost.

**Cause.** The gaps travelled only in a field of the manifest that those commands do not know.

**Fix.** A node lists such a device with an empty incarnation that ends where the gap begins, as an export does. Any command saves that. Today's recognises it, and keeps the exact gaps in its place.

**Tests.** `RestoredOriginTest.aCommandThatKnowsNothingOfRestoresIsGivenTheirGapsAsAnIncarnation`.

**Cost.** In an older command's backup the gap lasts until the device began.

**What failed, and what is left.** Refusing older commands would also have refused 1c5b57d's, which keeps the gaps. A device that has not returned has no stream to carry its gap. What nodes of earlier releases serve cannot be changed.

## The second fix

Every release saves a page's bytes as they come, and passes over a batch's fields that it does not use. So a node puts the restores' times into each state stream's first page, and `restore` takes them from there if the manifest has none.
Their lists of devices are not needed, since each device of that backup has its gap as an incarnation. No command is refused.

**Test.** `suchACommandAlsoKeepsTheGapOfADeviceThatHasYetToReturn`, which failed before. **Cost.** Some 100 bytes for each incarnation and restore. A backup without any record has no page to carry them.
