# C59: a client gave up at once on a node that was catching up

**Found by** a model looking for why `StoredDataTest` had failed by chance.

**How it showed.** A node that has stalled for a second sends questions elsewhere until it has kept up for one. A client that could ask only that node, as with `--node`, failed at once.
Most tests with real nodes ask one node, so on a busy machine any of them could meet this.

**Cause.** The client tried each node once, and could not tell this 503 from a lasting one.

**Fix.** That reply says `Retry-After`. If no node has given any answer, the client asks those that said so again each second, for the 15 s that it also gives to connecting.

**Test.** `SecondOpinionTest.aNodeThatIsCatchingUpIsAskedAgain*`.

**Cost.** Such a request fails up to 15 s later, if it still fails.
