# W752: `losses` and `impact` leave out loss between two subnets of one rack

Found by a model testing the answers and lists. Both were complete and empty while `why` showed 7,200 drops.

**Cause.** `LossSearch` never paired a rack with itself.

**Fix.** It does if the rack has two subnets of a family, or its switches counted such packets. Not always: a single subnet's own packets mostly pass no filter,
so every deny of a rack would list a pair that loses nothing.

**Test.** `ListedLossTest.aDenyBetweenTwoSubnetsOfOneRackIsListed` and `oneWithinASubnetOnlyIfItsSwitchCountsThosePackets`. **Cost.** One read for each rack that is traced.
