# During a sweep, `changes` was complete and lacked its older lines

**Found by** a model testing the core.

**How it showed.** Lists that overlapped the first sweep had 14 or 15 of 20 lines.

**Cause.** The floor was read before the walk, and reads by id are not watched for a floor that rises.

**Fix.** The first expired record of a device has its floor read again. If that shows none, the record itself makes the list incomplete. See also
[W40](W40-changes-omits-kept-lines.md).

**Tests.** `ChangeSearchTest.linesThatASweepKeptAreListedAndWhatItTookIsNamed`, with the sweep during the request.

**Cost.** One more read for each swept device.
