# W98: a dead member's loss passed for a transient while the controller's records were missing

**Found by** a model reading the manual's caveats, which admitted it.

**How it showed.** The answer was a complete `no_fault`. It became `cause` if the late records showed that a line had shut the port, or that a drain and no rerouting had ended the loss.

**Cause.** For a dead member, `Transients` took a broken chain of causes for a failure or its rerouting, and dropped the lack.

**Fix.** It keeps the lack. A young window ends before the loss instead. A cause that its device never recorded still counts as none, as an update that cites nothing does.

**Test.** `ReroutingTest.norIsADeadMemberThatALateControllerTookOut` and `orOneWhosePortALateControllerShut`.

**Cost.** An answer is incomplete if the latest loss in its window is such a transient, until the records come, or for good if they were lost.
