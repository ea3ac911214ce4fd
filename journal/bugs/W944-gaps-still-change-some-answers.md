# W944: where faults overlap, a gap still changes some complete answers

Found by `RandomGapsTest`. Of 400 unused seeds from 1000, eight differed. Two of those are mended under [W942](W942-doubts-of-use-are-dropped.md). The rest are not fixed, for want of time, and their causes are not traced.

| Seed | What differs |
|---|---|
| 217 | An older outage's true cause is named too |
| 1089 | A gap over the loss's beginning makes a later deny the trigger |
| 1155 | A line that is recorded only as its repository's gap ends has an impact of 0 packets, for 3,300 |
| 1251 | The answer is about an idle quarantine, and not the older loss |
| 1359 | `loss.headers` has only the port in use |
| 1050 | The totals leave out the window's last second |
| 1008 | The answer is incomplete, but names another switch |

The first three are tests that are expected to fail.
