# An edit of the inventory was ignored

**Found by** a model reading the adapters' manual.

**How it showed.** A renumbered rack that worked had three lines blamed.

**Cause.** The file was read once, and its device went on being marked.

**Fix.** `InventoryFile` follows it for every adapter and probe, and restarts them once an edit has been still for a second. The device is vouched for
only while the file is what was read. After a bad edit the switches are still recorded.

**Tests.** `InventoryFileTest`.

**Cost.** Each edit, other than of comments, leaves a gap of a second or more on every switch.

**The repros** begin by waiting for `no_fault` on a fabric without probes, which is now rightly incomplete (N03), so they no longer set up. They were
run with that one check relaxed to "no loss".
