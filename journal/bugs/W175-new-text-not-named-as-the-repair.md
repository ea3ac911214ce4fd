# W175: the repair of a line that was wrong from the start was not named

**Found by** a model measuring accuracy on unused seeds (98100055, 98100085).

**How it showed.** A rack was announced at the wrong switch since before the recording, and the line was corrected. While that was on its way, a complete `never_worked` answer had no `repair`.

**Cause.** The first state gave the line its sound text and then the faulty one, with one stamp. The text before a fault was looked for at an earlier time, so the line seemed to have had none.

**Fix.** Going back to the text that the fault replaced is a repair, whatever its stamp.

**Test.** `HardMomentsTest`, seed 98100055.

**Cost.** None.

**Tried.** A replay to show that the new text helps, on the wrong guess that the line had no earlier one. It changed nothing.
