# W38: `device retire` made complete answers incomplete

**Found by** models testing the operator's tools and on-call work.

**How it showed.** In a fabric without counts, answers about the past became incomplete, and a switch that came back never had a complete one again. Above 50 racks a retired spare left `losses` and `impact` incomplete.

**Cause.** The command opened the device with an agent, which gave it a stream of counts that nobody marked. A pair counted as having counts if its switch ever had such a stream, even later. The lists wanted counts from every device that ever had any.

**Fix.** The command records three JSON lines, and no counts. Counts that began after a window do not bear on it. The lists need none from a device that was retired throughout.

**Test.** `RetirementTest`, and `RecordingTest#aSilentDeviceLagsUntilItIsRetiredAndKeepsItsHistory`.

**Cost.** A switch that 0.1.0 retired keeps its stream of counts, so if it comes back as a feed without counts, answers from then on still name it.

The script that showed the lists no longer sets up, probably because it asks `impact` about a line that was never recorded, which is now an error.
