# W6605: the symptom was that of 10 packets, and not of 4,000

**Found by** a model testing the answers of `why` on one healthy node.

**How it showed.** One line denied a port that takes 10 packets a second, and discarded hosts that take 4,000. The loss was `acl_deny`, and `observed`.

**Cause.** The symptom went by the tables' weights, in which a named port weighs as much as all others.

**Fix.** A loss that is observed weighs its symptoms by their counted shares. While counts are late, an open fault still has the tables' symptom, and says that it is `predicted`.

**Test.** `DetailsTest.countsSayHowMostPacketsDie`.
