# C663: `credential rotate` ended a running `record --node`

**Found by** a model testing the clients.

**How it showed.** It exited at its next line, though its folder had a valid credential.

**Cause.** A client that keeps to one node forgot its folder, so it took the 401 for final.

**Fix.** It keeps the credential's path whether or not it follows the map.

**Test.** `RevocationsTest.aClientThatKeepsToOneNode*`.

**Cost.** None.
