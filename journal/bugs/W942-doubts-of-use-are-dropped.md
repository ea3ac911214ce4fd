# W942: a gap makes an unused filter a second cause, or a listed loss, in complete answers

Found by `RandomGapsTest`, in 3 of its first 100 histories, after the fixes of W800 and W804 had made more uses unknown.

**Cause.** A filter whose use is unknown counts as a fault. The reason reached the answer only for the chosen outage's own classes, and never for shed packets.

**Fix.** Withheld packets are such a reason. The lists have the doubts of every fault, and both they and `why` have those of what a replay went on losing. These answers are now incomplete.
Late counts likewise let an idle quarantine take the blame from a real outage, and a loss beside a fault left shed drops out of the totals.

**Test.** `RandomGapsTest`, seeds 6, 9, 1042 and 1293.
