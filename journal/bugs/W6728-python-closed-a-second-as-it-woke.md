# W6728: Python closed a second as it woke from a pause

**Found by** a model testing the agent, the adapters and the Python module.

**How it showed.** The process was stopped for 3 s. A complete `unexplained` about packets that were delivered, and later a gap.

**Cause.** The sender woke first, and took the pause for silence. The Java agent had `Pauses` for this.

**Fix.** A thread looks at the clock every 50 ms. A leap of 150 ms holds the watermark until a second after it.

**Test.** `MarksTest.test_a_pause_is_no_part_of_the_grace`.

**Cost.** One more thread.
