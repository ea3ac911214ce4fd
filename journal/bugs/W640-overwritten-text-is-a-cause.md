# W640: an overwritten text of a line was a joint cause

**Found by** a model checking the promises.

**How it showed.** A permit was edited to a deny, and then to a permit of port 22. Minutes later another line denied the rack. `why` named the deny that had long gone.

**Cause.** The permit from before that edit would cover today's fault, so its undo ends the loss. Nothing asked whether anything of the edit was left.

**Fix.** `ReplacedTexts` leaves out an edit or removal that was overwritten before the loss began, unless the line still has all that it changed, or nothing else ends the loss. The report proposed that no replaced text be a cause. That was not taken: where a permit is spoiled twice, only the default deny would be left to blame.

**Test.** `ReplacedTextsTest`.

**Cost.** None.
