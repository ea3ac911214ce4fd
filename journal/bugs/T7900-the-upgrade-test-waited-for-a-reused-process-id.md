# T7900: the rolling upgrade's test waited for a reused process id

**Found by** a run of CI on a machine whose process ids wrapped round every few minutes. The upgrade had passed, and the test then hung while it ended its processes.

**Cause.** It called `onExit` on a node that had ended minutes before. The JDK then watches the id, and 22279 had become a thread of another node, which was further down the same list. A thread dump showed `process reaper (pid 22279)` asleep.

**Fix.** `waitFor`, which knows that the process has ended. No assertion or limit changed.
