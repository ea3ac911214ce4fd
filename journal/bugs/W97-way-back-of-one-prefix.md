# W97: `Way back` looked at one pair of prefixes

**Found by** a model testing the answers.

**How it showed.** All IPv6 replies were denied, and `no_fault` had no `way_back`. With IPv4 denied it said all of the packets, and not half.

**Cause.** `Descriptions.wayBack` traced only the latest flow class.

**Fix.** It traces each that is in service, and weighs them as a loss on the way there.

**Test.** `SpellsTest.theWayBackIsOfEveryPrefix`.

**Cost.** A `no_fault` takes one more trace for each further pair of prefixes; not measured.
