# C6302: a backup could not be restored in the heap that had held it

**Found by** a model testing memory at its limits.

**How it showed.** A node ran and was backed up with 192 MiB, on 120,000 starts. `restore` failed even with 256.

**Cause.** It confirmed no stream until the end, so none could be paged out. It also read the manifest into a JSON tree, twice.

**Fix.** It finishes each stream before the next, and waits for paging. The manifest is read without a tree, though it is still held whole.

**Test.** `RestoreHeapTest`.
