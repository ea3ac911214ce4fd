# L7602: `device retire` went by a node that could not tell

**Found by** a model reading every operator's command for the mistake of [L6407](L6407-backup-lacks-counts.md).

**How it showed.** To a node that is cut off, every device lags. If that node answered, the check that the device had stopped passed, and the retirement would supersede a running writer. A device that the node did not list was said not to exist, with exit code 2.

**Fix.** The command fails unless the status is complete and has the device's incarnation.

**Test.** `RunbookTest.noNodeIsToBeStoppedWhileAnotherIsDown`, which shows the second case.
