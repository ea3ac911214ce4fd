# N6109: `check` predicted loss for lines that FRR reads otherwise

**Found by** a model that tried changes on real FRR 8.4.4 routers, with pings as the truth. A discard with distance 255, unequal masks on a link, and a late `no bgp default ipv4-unicast` lost nothing.

**Cause.** The rules installed the first, wanted equal subnets, and know no order.

**Fix.** The first and last are no longer known lines, and `limits.rules` names unequal masks.

**Test.** `FrrDialectTest`, `CheckLimitsTest.whatAChangeReachesBeyondTheRulesIsNamed`.

**Cost.** All three are exit 3.
