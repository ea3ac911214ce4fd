# L22: a map from elsewhere was adopted

**Found by** a model reviewing release 0.1.0.

**How it showed.** A restore onto old hosts lost 19 of 120 devices to the old cluster's `map.json`. After all nodes were put back to copies, `node add` handed out the abandoned map, and everything was deleted; `node drain` never returned. Two old disks gave two maps one version.

**Cause.** Nodes and commands took the highest version, wherever it came from.

**Fix.** 

- A node never acts on the map beside `cluster.json`. With an empty disk it holds it as version 0, pings the addresses in it, and waits for a peer's. The one exception is a newer map that differs in nothing but addresses.
- Every written folder has a `map.json`, so copying it over an old one replaces that. `restore` refuses a folder whose map is not the first.
- Commands keep the map that the leader replies with, whatever its version.
- A keeper waits until its disk is vouched for: see [L30](L30-old-disk-votes.md). Pings carry a digest of the map, and if two differ at one version the leader issues the next.

**Tests.** `NodeFilesTest.theClusterFoldersMapIsNeverActedOn`, `ClusterFolderTest`, `WrongMapTest.twoMapsOfOneVersionAreNoticed`.

**Cost.** A new node serves about 0.4 s later, by the timers; not measured. A command whose folder is ahead of the cluster waits 3 s. One new field in pings.

A parent hash in each map was considered and left out: nodes skip versions, so they could rarely check it.
