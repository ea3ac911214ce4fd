# Smaller faults of the adapters

**Found by** a model reviewing release 0.1.0.

**How it showed.** A group of over 64 KiB stopped its switch being recorded. A capture with a damaged length replayed a tenth and exited 0. Frames
tagged 0x9100 were skipped. An atomic bundle was listed as a transient. A healthy five-router fabric was `too_large`.

**Cause.** Open vSwitch sends such a group whole, under a length that has wrapped around. A length past the file's end passed for a file that was cut
off. Each record of a bundle had a time of its own. Replay tried every set of lines for routes that were merely on their way.

**Fix.** After a message with groups, the adapter reads on until a header comes. A captured length may not exceed the packet's, and a pcapng block's
two lengths must agree. The older tags are read. A round's flows and groups share one time. Routes on their way are `in_flight`.

**Tests.** `OriginsTest.aGroupOfOver64KibIsRecordedWithItsWeights` and `noStateIsRecordedInsideABundle`, `CaptureTest`, and real case 25.

**Cost.** One echo for each message with groups.

**Wrong guess.** Only the list of groups was thought to overflow. The forwarded request does too, which a dump of the socket showed.
