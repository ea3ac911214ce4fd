# C6153: Python knew only the founding nodes

**Found by** a model testing the agent, the adapters and the Python module.

**How it showed.** Once they had been replaced, no Python process could connect.

**Cause.** It read `cluster.json`, and no map.

**Fix.** It takes the newest of that, `map.json` and the map of any node whose reply names a newer version.

**Test.** `ReachTest.test_a_newer_map_in_the_folder_is_followed`. Learning from a node was checked only with the finder's script.

**Cost.** One request for each new map.
