# W6727: counted drops were "no fault" if the source kept no counts

**Found by** a model testing the writers.

**How it showed.** A spine counted the pair's drops. The source's switch counted nothing, and the answer was a complete `no_fault`.

**Cause.** Every second was left out for want of what was sent, and the lacks were then cleared since nothing counts the pair.

**Fix.** What other switches saw end stands for what was sent. The drops are shown, in an answer that names the source as `unrecorded`.

**Test.** `LastSecondsTest`.
