# `adapter config` recorded files that it had read before it waited

**Found by** a model testing the clients and adapters.

**How it showed.** A deny that was removed while the recorders were away was recorded as present, and then as removed.

**Cause.** The files were read before the device was opened, which can take a minute.

**Fix.** They are read again afterwards. The kernel's listing and a switch's first tables had the same mistake, and are too.

**Tests.** `ConfigWatcherTest.whatWasEditedWhileTheRecordersWereAwayIsNotRecordedAsItWas`.

**Cost.** None.
