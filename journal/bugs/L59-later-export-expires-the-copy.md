# L59: a later export made a copy's earlier time `expired`

**Found by** a model testing the fix to [L54](L54-later-export-is-refused.md), before which such an export was refused.

**How it showed.** The source had swept records that the copy never got. Once that export was recorded, answers about the earlier time were incomplete, though all its records were there.

**Cause.** Any stand-in gives the device a floor, and a floor reaches back to the beginning.

**Fix.** The floor stays. Beside it the store lists each `WholePast`: how far the device was complete before an export's first stand-in. A question that ends within one is shown the device as it was then (`BeforeLaterExports`).
An export does not say when its first expired record was written, so the loader puts the copy's mark into the stand-ins, and every replica and backup has it.

| Other way | Why not |
|---|---|
| A hole in place of the floor | Replays and citations by key look at the floor to know that versions may be missing |
| No floor for each read that ends early enough | `why` also reads a device's present, and one floor holds for a whole question |
| The time of the record before the stand-in, alone | A quiet switch would be known only up to its last change |
| Only the time before the first stand-in of all | Built first. Once the source is older than its age, every export has stand-ins |

**Tests.** `LaterExportsTest` and `AnswersAfterLaterExportsTest`. They replace the expected failure, which asked the store for a coverage without the floor.

**Cost.** One read for each request that has `expired` lines, and one look-up in `explain`. A device's last 32 such times are known. See also [L64](L64-restart-below-an-exports-floor.md), [L68](L68-skipped-number-ends-the-whole-past.md) and [W152](W152-earlier-time-denies-what-came-later.md).
