# N6116: a late listing invented an outage

**Found by** a model that tried changes on real FRR 8.4.4 routers, with pings as the truth. A discard was removed, and only then the route that kept a leaf off it. The first router's script was held up for a second. All 5,600 pings arrived, and `why` confirmed an outage.

**Cause.** A change was dated by the listing that showed it. It can have come at any time since the listing before.

**Fix.** The adapter records when that was (`listing`). A loss that one router began and another ended is proven only if the second listed its routes meanwhile, or packets were seen lost (`HeardOrder`). Dating changes by the earlier listing would only invent the outage for the opposite move. A held-up listing cannot be told from an idle second, either.

**Test.** `ListedTableTest.aLossIsProvenOnlyByAListingThatWasMadeWhileItLasted`.

**Cost.** One more record for each listing that changes a rack's route. With no probes, a true loss of under a second between two routers may count as a transient.
