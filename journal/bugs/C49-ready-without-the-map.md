# C49: a node that could not save the map said that it was ready

**Found by** a model testing the fixes to full disks.

**How it showed.** One node's disk was full while the cluster grew. It stayed on map 2 of 15, and its `/ready` gave 200. Another node was then stopped as the docs allow, and writes stood still.

**Cause.** Surveys count only between nodes with the same map, so the node found nothing to copy, and took that for having everything.

**Fix.** A node that has heard of a map and failed to save it is neither ready nor caught up until it has saved one.

**Test.** `StopTest.aNodeThatCannotSaveTheMap*`, which failed before.

**Cost.** None. Its `/serving` still gives 200.
