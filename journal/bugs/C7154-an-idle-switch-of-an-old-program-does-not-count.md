# C7154, C7156: an idle Java switch that never calls `countFrom` makes answers incomplete

**Found by** a model that tried to break the fix of [W6453](W6453-device-without-counts-invented-a-loss.md). 0.2.0 has neither.

**How it shows.** A switch that was written for 0.2.0 has a gap from its opening to its first packet (C7156). If no packet ever reaches it, a total silent loss there is `unrecorded`, and `losses` has no such pair (C7154). Both answers are marked incomplete.

**Cause.** Until its first count, such a switch and one that never counts make the same calls.

**Kept, with an upgrade step.** The old bug was a complete answer about a loss that never was, which is worse. Letting a first count vouch for the time since the opening would end C7156, but would turn a complete "no fault" into a complete loss for the same window.
An agent with a `countsWatermark` has [neither bug](W7158-source-that-is-behind-at-its-start.md). Others call `countFrom` once, as the changelog says. Six old test classes needed that step too.
