# N684: an edit of ARP's meter is in no record

**Found by** a model testing the adapters on Open vSwitch.

**How it showed.** After `mod-meter` to 1 packet a second, 14 of 16 pings from cold caches were lost under a complete `no_fault`.

**Cause.** Meters were never read.

**Fix.** They are listed with the groups, whenever either is written, and recorded with a checksum. One that ARP passes counts as its flows do.

**Test.** `OriginsTest.anEditOfAMeterIsAChangeToArpIfArpPassesIt`, `EveryFieldTest`.

**Cost.** One or two tuples for each meter.

**Not taken.** Calling every metered ARP flow selective would have left a healthy fabric incomplete for good.
