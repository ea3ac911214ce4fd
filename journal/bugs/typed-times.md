# Times read otherwise than they were meant (W199)

With a fault at 14:06, `1:30 to 2pm` was read as 01:30 to 14:00, and `2pm to 2:30` as lasting into the night. `14:00 -14:30` was a moment in a zone that
does not exist. Another day's line could then be confirmed. The ends of a window shared their day and zone, but not am and pm.

**The rule: read it as a person means it, or refuse it as ambiguous.**

Copying `pm` to the other end, the obvious fix, turns `11:30 to 1pm` into 23:30. So the unmarked end takes the half of the day that makes the window shorter. Where
something speaks against that, as the zero of `09:00 to 10pm` or two different days do, it is refused. An offset must be one that exists, and one that could as
well be the window's end, as in `9:00 -10:00`, is refused unless a date comes first. Of the cases that were added to `TypedTimesTest`, 18 failed before.

Times with no am or pm at all stay on the 24-hour clock. Reading `1:30 to 2:00` by the time of asking would make one text mean two windows.

## Checked by a model that wrote none of it

About 90 spellings were tried.

- **The fix moved timestamps.** `2027-01-02T10:30:00+00:00 to 11pm` began at 22:30, and `09:30:00Z to 10am` was refused for its zone `amZ`. A timestamp is now left as it is.
- **The doubt about a hyphen covered only `-HH:MM`.** `9:00 -10`, `9:00:00 -10:00:00` and `2pm -3` were still moments in other zones, and are now refused.

The cost of that doubt is that `22:00 -05:00` is refused, since it could be a night. `22:00 UTC-05:00` says the zone.
