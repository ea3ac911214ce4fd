# C27: a node never caught up

**Found by** a model stress-testing release 0.1.0.

**How it showed.** At 1.5 Mbit/s every reply to a fetch was dropped as late: 34 MB were carried for 1.5 MB. A repair connection that had died in silence was kept.

**Cause.** A fetch was given up after a fixed second. Only the state link is pinged.

**Fix.** `Patience` doubles the timeout of fetches and surveys from the second silence in a row, and whenever a reply comes after it was given up, up to 16 s. Quick replies shrink it again, and one lost message is made up for as soon as before. Raising it only on late replies was tried first: the repeats that were sent until then clogged a link with replies of 6 s. Every gRPC connection has keep-alive pings.

**Tests.** `SlowLinkTest`, and `ChannelsTest` for the dead connection. Connections for packets, from peers and from agents, have the same settings.

**Cost.** One HTTP/2 ping in 10 s on each silent connection.
