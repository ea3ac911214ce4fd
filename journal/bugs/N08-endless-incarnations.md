# An adapter that could not read its files restarted without end

**Found by** a model reviewing release 0.1.0.

**How it showed.** 3 to 8 incarnations a second, until no device could start. An unforeseen exception ended a thread while the process lived.

**Cause.** The back-off was reset whenever a device had been opened. The flow files were read after opening, and a partial clone failed while finding
authors.

**Fix.** The wait doubles with each incarnation that lasts under a minute, up to a minute. Any exception is logged and tried again. Files are read
before the device is opened, and a line whose history is missing has no author.

**Tests.** `AdapterLoopTest`, and `GitSourceTest.aLineWhoseHistoryIsMissingHasNoAuthor`.

**Cost.** A switch that has just flapped ten times waits up to a minute to be recorded again.
