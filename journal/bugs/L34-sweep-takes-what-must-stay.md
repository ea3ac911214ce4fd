# A sweep removed records that had to stay

**Found by** a model testing the core.

**How it showed.** While one node was refilled, 5 of 12 cited causes went from every replica. With no fault, history that was loaded during a mark
went within seconds.

**Cause.** The mark resolved citations with ordinary reads, which saw no hole below the floor and so believed the refilling node. And it applied a
cutoff by date to records that had arrived after the cutoff was fixed.

**Fix.** The mark reads with `ClusterHistory.readCertain`: only from a replica that has just checked with its peers. Ordinary reads now doubt holes
below the floor too. With its cutoffs each node says which records have stayed long enough, and a device that has other old ones is left for the next
sweep.

**Tests.** `MarkerTest`.

**Cost.** A round between the nodes for every 512 citations of a mark (not measured). Upkeep's calls have changed, so no sweep runs until all nodes
are upgraded.

The script with a refilled node timed out waiting for `/ready`, which is stricter than it was, so only the test above shows that part.
