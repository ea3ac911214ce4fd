# C7240: after one old hang-up, every pause of a peer held questions

**Found by** a model testing the fix of [W1518](W1518-frozen-zone-vouches-for-its-old-time.md), which had caused it. No release has it.

**How it showed.** a was paused for 35 s, and recovered. From then on, each pause of the other zone's only node held `status` at a for 2.6 s, and not 0.5 s.

**Cause.** Only a failed attempt to connect ended the note that the peer had hung up.

**Fix.** So does its answer to a ping that was sent after the hang-up. An older answer does not, since it may have lain in a socket throughout a freeze.

**Test.** `PeerLinksTest.orUntilItAnswersALaterPing`.
