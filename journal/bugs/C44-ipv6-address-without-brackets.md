# C44: `node list` gave IPv6 addresses without brackets

**Found by** a model testing the operator's tools.

**How it showed.** It printed `::1:17001`, which neither Prometheus nor curl takes as a host and port.

**Cause.** `NodesApi` joined the two by itself.

**Fix.** It shares the method that makes a node's URL.

**Test.** `ClusterFolderTest.anIpv6AddressIsListedInBrackets`. Only the finder's script was seen to fail before.

**Cost.** A script that added the brackets itself must stop.
