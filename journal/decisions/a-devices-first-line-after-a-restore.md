# A device's first progress line after a restore

**Problem.** A restored cluster gets a progress line of a device that it has never had, with no record of that device beside it. It may open a new monitor's feed, or have been kept since records that the backup lacks. The bytes are the same.

| Option | Result |
|---|---|
| Take it behind any feed's last record in the backup | Shuts out lost records: L1232 |
| Take it if the request goes back further | Still does (L1255, L1312), and stops sound feeds (C1313). The wrong guess was that another device's lines can say anything about this one |
| Always refuse it | A whole feed stops for good at each new monitor: C1233 |
| A field that says "this is my first line" | Not tried. Writers that follow the manual would stop, and `record` would have to guess |
| Always leave it out | Not tried. A writer that sends nothing else would never be told, and `BackupTest` demands that it is |
| **Leave it out, but refuse it at the head of a request** | Chosen. Neither outcome shuts out a record |

The nodes remember which streams they have left out, and leave out their later lines too. At first only the request did: [C1370](../bugs/C1370-feed-stopped-at-a-left-out-devices-next-line.md).

A line with `after_seq` is not left out, since the voters refuse it as a hole. Nor is an export's `"without": "counts"`, which no writer keeps and which the copy needs.

**Cost.** A line that is left out counts as acknowledged, as a freed incarnation's do, since writers compare that number with what they sent. A device with no record is unknown until its first, and then begins there and not at its first line. If that is of a later incarnation than 1, it has a gap before it. `record` needs one more request for a part that begins with such a line.
