# Listing every change, with no index to find them

## Problem

The store finds records by device and relation. A config line can be of any relation, and any device may record one. So `changes` read
each of the inventory's repositories backwards for 20,000 records, and read deploys and events whole by relation. Three faults followed:

- On 1,088 switches with about 160 config edits a second, 20,000 records are two minutes. `--limit 100000` listed a deploy of ten minutes before,
  and not the ACL edits after it. The list looked whole.
- A feed with no `repository` in its inventory gave no lines, and exit code 0.
- The page asked for older changes by time. Where over 500 shared one, as a first load's do, it got the same page for ever.

## Options

| Option | Outcome |
|---|---|
| An index of records by source | The right cost. But it changes the stored format and adds to every write, for a question that is rare |
| A higher limit | Moves the fault |
| Read every device | Impossible at 400,000 switch changes a second |
| **Merge all sources newest first, and stop them all at one record** | Kept. Wherever it stops, everything later is there, and that record is the cursor |

The cursor holds the window's start, so that `--since 1h` does not slide between pages.

Which devices to read was the harder part. A small history is read whole. In a large one, only switches and controllers are left out, since they
hold nearly all the records, and the reply says that they were. Then only the inventory's `repository` entry gives a reason to think that they hold no
lines, so without one the list is incomplete.

My first rule made every device that was read count towards completeness. One dead switch would then have made every list incomplete for good. A
device now counts if the inventory names it as a source of changes, or if its latest records hold one.

I also meant the command and the page to follow the cursor by themselves when a request ran out of work. That is the same loop twice, and at 160 edits a
second a million records are over an hour and a half, so they only print it.

A mistyped `--file` or `--author` still gave "0 changes". No list of files exists, so an empty list now looks for one such line at any time. It reads from both ends:
backwards alone, a file that nobody had edited since the first load would be the last to be found.

## Typed times

The page completed `10:15` in the browser, each end alone and by the browser's clock. "10:15 to 10:24", typed at 10:20, ended yesterday. The command
refused `10:15`. Both now send the text as typed, and the recorder reads the two ends together. The price is one more parameter, `when`.

`10:15-10:24` is also a valid time with an offset of -10:24. Nobody means that, so without a date it is a window.

## The exact rules

As of f3c83a8.

No index finds config lines, so devices are read backwards, up to a million records for one request, or as many as fit its share of a node's heap. A list that this cuts short is
incomplete (`too_large`), and `--before` goes on. If no line matches, the file and the author are looked for at all times,
in up to a million more records each. If that is not enough to tell a mistyped name from a quiet window, the list is `too_large` too.

| History | Read |
|---|---|
| Up to 200 devices and 200,000 records | Every device |
| Larger | The inventory's repositories, the deploys and events of its controllers and monitors, every other device that is no switch, and those that match `--device` (over 200 are `too_large`). If the inventory names no [`repository`](../../docs/model.md), the list is incomplete (`unrecorded`) |

What is only recorded again, after a restart or under a new line number, is no change, nor is a line from before its device's [`first_look`](../../docs/config.md#tuples). Below a device's retention floor the list has the changes that were kept, and is incomplete.
A device that has ever recorded a change makes the list incomplete while it is silent, until `device retire` says that it is gone.
