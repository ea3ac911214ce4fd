# W17: a rewrite to another rack was not mentioned

**Found by** a model reviewing release 0.1.0.

**How it showed.** A NAT line sent all of a rack's packets to another rack, and the answer was a bare `no_fault`.

**Cause.** A packet counts as delivered at any rack that holds its new address.

**Fix.** `context.rewritten` names each entry that takes packets out of the rack, with its line. If it takes them all, the first line of the text says so.

**Test.** `SpellsTest.aRewriteOutOfTheRackIsNamedWithItsLine`.

**Cost.** A new field in the answer.

It is not called a loss, since a load balancer's backends in other racks leave the same records.
