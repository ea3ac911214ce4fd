# W1275: a link that came up long ago is the trigger of a loss that a removed weight began

**Found by** a model moving the tests on real routers off FPM, once, in case 08. With the routers recorded before their configuration, 8d13d32 showed it 3 times of 3.

**How it showed.** A `weight` kept packets off a spine that discards them, and was removed. The answer was complete and confirmed, had a `link_up` of 25 s before as its trigger, and lacked the weight.

**Cause.** When the rules give a new path and the router does not follow, the adapter takes the route for late, and has it cite that change whenever it comes. So it is no matter of start-up: any link that came up under the weight would do.

**Fix.** A path that the router has accepted and passes over is not late, so its first use cites nothing. A path that an unmodelled filter kept away does look late.
So where an adapter cites an event over 10 s old, and an unmodelled line changed just then, that line is the trigger and the answer is incomplete, as it already was for an old line.

**Not taken.** Doubting every event that is cited late: a session may take minutes to notice a failure or to come back. So a filter that is lifted by hand, with no file changed, still looks like such a session.

**Test.** `LinksComingUpTest.aPathThatALineKeptUnusedIsNotPutDownToItsLink`.

**Cost.** A loss that begins when a slow router adds a second next hop, well after BMP showed the path, is now incomplete.
