# W171: overlapping edits of an allow-list still hide a removal

**Found by** a model, with random histories of filters and a brute-force truth.

**How it shows.** One commit removes a permit and adds another, which goes later. Without counts, the answer names only the first removal. Other histories, mostly of four or five edits, leave a removal out of `impact` or misdate an entry of `context.earlier`.

**Cause.** A window's loss is split once, into what stood and the rest. A port that was opened and shut again fits neither, and joins what stood.

**Tried.** [W139](W139-new-permit-and-blackhole-hid-a-removal.md), [W160](W160-swapped-port-outage-vanished.md) and [W165](W165-removal-lost-in-the-default-deny.md) ended most of the kind. The rest needs a spell for each set of headers with a history of its own, which would replace `StandingLoss` and `SpellOrder`. That was not tried.

**Test.** `MixedFiltersTest.aPermitThatCameWithAnotherEditIsNamedWhenItGoes` is expected to fail.

`RandomFiltersTest` is the generator that found it: up to five edits of allow-lists on one or both leaves, beside discard routes and a link failure, with and without counts. Its packets have no protocol, and its counts no noise. Its seed 45 is expected to fail too, and `-Dhistories=N` runs more seeds.
