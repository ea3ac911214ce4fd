# `yesterday 10:15-10:24` was read as a time with a zone

**Found by** a model testing the clients and adapters.

**How it showed.** `changes` answered completely about the evening before.

**Cause.** A hyphen made a window only with no day, and any offset passed for a zone.

**Fix.** After `today` or `yesterday` it is a window. It is an offset after RFC 3339's `T`, after a date with seconds, or after a space. Anything else
is refused, since `2027-01-02 09:00-10:00` can mean either. An offset must be a whole number of quarter hours.

**Tests.** `TypedTimesTest`.

**Cost.** `2027-01-02 09:00-08:00` now needs a space before its offset.
