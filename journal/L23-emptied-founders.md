# L23: emptied founders acted as a new cluster

**Found by** a model reviewing release 0.1.0.

**How it showed.** The first three nodes were drained and restarted empty while the others were out of reach. They acknowledged 20 records, and later deleted them.

**Cause.** All that they knew of later maps was in the data folder. With map 1 and three blank disks, they were a new cluster.

**Fix.** A node also writes each map beside `cluster.json`, and `node add` writes it into every `hosts/NAME`. An empty disk in a folder whose map is not the first waits for a peer's map: see [L22](L22-map-from-elsewhere.md). If every member is empty, they start from the folder's.

**Tests.** `WrongMapTest.emptiedFoundersDoNotFoundTheClusterAgain` and `aClusterWhoseDisksAreAllEmptiedStartsAgain`, `NodeFilesTest.anEmptiedFounder*`, `ClusterFolderTest.everyHostFolderHasTheNewestMap`.

**Cost.** One more synced file for each map.

Three founders that are all set up again from copies of their folders made before the cluster grew are, bit for bit, a new cluster. What they acknowledge is then kept on their disks, with an error in the log, and is not shown.
