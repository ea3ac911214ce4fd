# Stages that return what they lacked

## Problem

In 0.1.0 every step added to one shared list of what was missing, and a step that wanted an earlier window returned null. A question
could start again in three nested ways. Callers that did not want a step's doubts passed it a list to throw away, so no signature said
whether a result could be trusted.

## Options

| Option | Outcome |
|---|---|
| A sealed result: known, or lacking | Rejected. An incomplete answer still shows its likely cause, so a stage has to return both |
| A value with the list of what it lacked, each with the window's end that would avoid it | Kept. One loop shortens the window, and it skips the search for causes if finding the loss already asks for that |
| Reading again on each attempt | Rejected. Nearly every healthy live question now takes a second attempt, to end with the counts. Paths and counts are read once |

The rebuilt code is not smaller than the old: the settling times and the scan of the controllers went, and racks' lifetimes, probes, unreadable entries,
repairs and the edges of counts came.

## Racks that come and go

The inventory was read at the window's end. A new rack then had an outage before it existed, and a renumbered one hid a fault on its old prefix.
Cutting the window into eras with one prefix each would have left a second prefix untraced. So each pair of prefixes is traced for as long as both are
listed, and their leaks are merged.

A new rack's routes may take a minute to spread, so start-up cannot be a duration either. It is loss before the first delivery that no repair ended.
I first took any pair that had delivered for one that once worked. But a first state is recorded a piece at a time, and its own bug can follow some microseconds of delivery.

## Entries that cannot be read

A deny for `dst: any` was never seen, because entries are found by the overlap of their prefixes. Refusing it would break `export` and `record` of old
data, and reading whole tables costs thousands of entries on each of 200 switches. So the index files such an entry under every address, at no cost to a read.
Rows that 0.1.0 indexed are not filed again.

## What traffic may excuse

I first let probes excuse an entry that is not modelled, if it covered their addresses. On real Open vSwitch, `icmp,actions=drop` then gave a complete `no_fault`
while every ping died, since probes are UDP. Only the pair's own counts excuse one now, and only those of packets sent after it came: earlier ones had hidden
a fault that was half a millisecond old (seed 3020).
