# An undo was confirmed although it lost the packets of the rack's other prefix

**Found by** a model testing the answers.

**How it showed.** A deny of a rack's IPv6 prefix was edited to deny its IPv4 prefix. The edit alone was confirmed, and undoing it leaves half lost. Likewise a failed link was a cause although its return
sends the other prefix into a deny.

**Cause.** Each pair of prefixes that lost packets was searched alone, and the causes were joined. No replay traced the other pairs, and the joined set was never replayed.

**Fix.** A replay that ends the loss must also deliver the pairs that were arriving (`PairRetracer`). If the losing pairs have different causes, one search is made for all of them together. Should that find none,
the joined causes are the best guess, and the answer is incomplete. The search counts it as progress when an undo mends some of the headers that one place loses.

Searching for all pairs together every time was not built: 64 pairs with one cause would reach the limit on visits 64 times as soon.

**Tests.** `SeveralPrefixesTest`. Three of its four tests were seen to fail without the fix, and the fourth guards the limits with 24 prefixes.

**Cost.** For racks with several prefixes, further traces and reads. Not measured.
