# After a sweep, `changes` was complete and lacked kept lines

**Found by** a model testing the core.

**How it showed.** A router that the inventory did not name had two lines among its routes. Once those were swept, the list was complete and empty.

**Cause.** The walk ended at the first expired record and left the report to the coverage, which was read only for devices whose last 64 records held
a change.

**Fix.** The walk goes on past expired records while the window reaches below the floor, and expiry counts for every device that is read.

**Tests.** `ChangeSearchTest.linesThatASweepKeptAreListedAndWhatItTookIsNamed`.

**Cost.** A window below any read device's floor is incomplete, and may pass a million expired records.
