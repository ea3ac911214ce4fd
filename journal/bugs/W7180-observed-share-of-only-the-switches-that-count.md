# W7180: an "observed" share of only the switches that count

**Found by** a model testing the fix of W6727, which caused it. No release has it.

**How it showed.** The source's switch kept no counts, and half of the packets were denied. Complete answers gave an observed share of 99.9%, or of 1%.

**Cause.** The packets that some switch saw end stood for those that were sent, also in a share's denominator.

**Fix.** `Traffic` takes no share from a time in which no source counts, so it is predicted. Drops that the tables do not explain have no predicted share. An answer that has any, even as an earlier loss, names the source as `unrecorded`.

**Test.** `UncountedSourceTest`.
