# Where a config line stands now

## Problem

A line that only moves is not recorded again, so its number goes stale. W1043 showed a deny under another ACL's heading.

## Options

These were weighed on paper.

| Option | Records for an insertion above 10,000 lines | Outcome |
|---|---|---|
| Record moved lines again | 10,001 | Controllers would cite the new versions, so the wrong author could be blamed |
| Work the shifts out from the edits | 1 | Comments and blank lines move lines too, and are not recorded |
| Call the listing incomplete after any edit | 1 | Every guilty line is an edit |
| Record each edit's hunks | 2 | Old hunks expire, while the lines that they moved stay |
| **One tuple with all of a file's shifts, by spans of seq** | 2 | Kept. It is in force, so it outlives sweeps, and one read finds it |

The tuple grows by about two spans with each edit, until the adapter restarts. It is split at 1,000 spans.
