# W48: a young window about an old line is `expired` (open)

**Found by** a model testing the core.

**How it shows.** A deny has just passed `changes.age`, and still drops everything. A window that ended 5 s ago was complete before the sweep. After it the answer names the same line, but is `expired`.

**Cause.** A complete answer must repeat with the same vertices, and those hold the working flow from just before the loss. Once that time is swept the flow cannot be shown, so `Why` says that the
answer is incomplete if the same window may have been asked about earlier. It cannot know whether it was.

**What was done.** The same tester showed the opposite fault: the guard looked at the source's floor alone, so a sweep of another switch changed a complete answer's vertices. It now looks at every switch
on the way (`SweepEdgeTest.aRepeatThatLacksTheWorkingFlowIsIncompleteWhicheverSwitchWasSwept`). That ends a wrong answer, and makes this needless one a little more common.

**What is left.** Both end only if the answer does not depend on the floor. Two ways were weighed, and neither was built:

- Never taking the working flow from before the window would lose the best comparison for every loss older than 15 minutes.
- Tracing it over what the sweep kept would show a path that swept entries may have overridden.

**Test.** `SweepEdgeTest.aYoungWindowAboutAnOldLineIsComplete`, which is expected to fail.
