# W145: a deny was confirmed alone, though the default deny shut its port too

**Found by** a model, with random edits of allow-lists.

**How it showed.** A port lost its permit and got a deny of its own. The answer confirmed the deny, whose undoing restores nothing.

**Cause.** A replay ignored all loss at an entry that was unused, also of the port in question.

**Fix.** An unused entry is not harmless to the ports that the spell loses.

**Tests.** `AllowListTest.aRedundantDenyOfAUsedPortIsNoCureAlone`, seen to fail without the fix.

**Cost.** None measured.
