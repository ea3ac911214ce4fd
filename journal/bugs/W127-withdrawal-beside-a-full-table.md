# W127: a withdrawal that was taken back was blamed beside a full table

**Found by** a model measuring accuracy on unused seeds.

**How it showed.** In seed 96000103 one line fills a route table, and a rack is withdrawn for half a second. Six answers, about 30 s later, named the withdrawal too.
The simulator is right: a link of the rack's switch fails meanwhile, and its late rerouting gives the route other next hops, so it would have lost its slot anyway.

**Cause.** Replay asks which inputs a key had seen by looking for those that give its record. A `rejected` tuple repeats only a route's `action` and `via`,
so no inputs gave it where the rule also sets a `tag`. Replay then took the newest inputs, in which the link was back, and missed the move.

**Fix.** A refusal is compared with the rule's route in the fields that it has.

**Test.** `HardMomentsTest`, seed 96000103.

**Cost.** None seen.
