# W6354: a later move turned a past loss into "no fault"

**Found by** a model testing the answers of `why` on one healthy node.

**How it showed.** The inventory was written after the window, and the rack later moved. The question about the old window was then traced to the new switch.

**Cause.** A window that listed no such rack fell back on today's inventory.

**Fix.** It goes by the first listing after the window, which no later change alters.

**Test.** `InventoryChangesTest`.
