# W112: the page's link to the way back dropped the hosts

**Found by** a model testing the page, by reading.

**How it showed.** In an answer about two hosts, the link asked about their whole racks, whose latest loss may be another.

**Cause.** It was made from the answer's rack numbers.

**Fix.** It swaps the ends of the question. The command's hint still names the racks.

**Test.** The page's "the way back is asked about for the same hosts", which failed before.

**Cost.** None.
