# W1545: after a second freeze of all nodes, an asker that sent its clock was answered from old marks

**Found by** a model testing K5's fix.

**How it showed.** Three nodes were frozen with their clocks for 10 s, twice, and the wall clocks were set right in between. After the second freeze `tuples` was complete at once, though the device had been silent for over 10 s.

**Cause.** `AskerClocks` kept each asker's lead over cluster time. That stepped to make up for the first freeze, so the second's lead passed for a known fast clock.

**Fix.** The lead is kept over the node's monotonic clock, which never steps, so freezes add up.

The same mistake had a second form, found by reading: a lead that had fallen was taken as known. A clock that was an hour fast, and was set right, so hid any shorter freeze. Now a change of over 3 s either way waits.
A test had asserted that such a fall costs no wait. It now asserts the wait.

**Not taken.** Forgetting all leads when cluster time steps: it needs a signal from `ClusterClock`, and misses what is made up by slewing.

**Test.** `AskerClocksTest`. Two cases failed before.

**Cost.** A fast asker waits again, for up to 4 s, when its clock is changed and stays fast, or a request of its is delayed by over 3 s. So do two fast askers at one address whose clocks differ.

**What is left,** under K5. A fast clock is set right, nothing is asked from its address, and a freeze then lasts within 3 s of the old lead. The node sees just what it would if neither had happened.
