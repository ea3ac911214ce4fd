# Lists gave 0, or a part, as the whole

**Found by** a model reviewing release 0.1.0.

**How it showed.** Above 50 racks a fabric with no counts had no losses. So had an unknown change, time before recording and a change outside the
default window. `changes` left lines out, and "Older ones" could repeat a page. The example named no repository.

**Cause.** Each list was complete unless something said otherwise, and pages went by time alone.

**Fix.** An unknown change is an error, unrecorded time is incomplete, and `impact` covers the change's own life. `changes` reads all devices
backwards together and pages by record. Above 50 racks, pairs that no counts speak for are traced, up to 10,000, and past that the list is
`too_large`. The example names its repository. See also [W40](W40-changes-omits-kept-lines.md) and [W47](W47-silent-busy-device.md).

**Tests.** `LossSearchTest`, `ChangeSearchTest`, and the page's `no list gives 0 for what is unknown`.

**Cost.** A fabric of 51 to 100 racks with no counts traces every pair (not measured).
