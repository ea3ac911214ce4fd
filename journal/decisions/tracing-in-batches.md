# Running the forwarding rules over a remote history

## Problem

A rack pair on the reference fabric touches 186 switches. The rules ask for one table at a time, and
what they ask next depends on the result, but each call to the history is a round trip.

## Options

- A hand-written prefetch that knows the standard tables. It would be a second copy of the pipeline,
  to be kept in step. Not built.
- A thread for each switch, parked on its read. The order of reads would depend on scheduling. Not built.
- Run the real rules as if every unread table were empty, note what they asked for, read it all, and
  run again. Kept: replay gets the same batching over its altered tables for nothing.

Each read covers the whole window and both racks' whole prefixes, so later moments and header splits
read nothing more. A rewrite that changes no declared field causes no new trace.

## Figures

Four planes of 44 spines and a 12 s window. The history's replies were recorded and played back, so the
CPU is diagnosis alone: the best of six rounds of 200 questions, on a shared 32-core Xeon under load.

| Question | Calls to the history | Reads | CPU |
|---|---|---|---|
| Healthy pair, with the way back | 23 | 2,603 | 9.9 ms |
| ACL deny, with causes, replay and proof | 41 | 2,004 | 17.5 ms |

Running as if tables were empty always ends at `rejected`. Reading that only after everything else is
known took the healthy pair from 2,975 reads to 2,603.

## What is left

In a profile of the healthy pair, the way back is half of the CPU, and the rules are 69%, since each
switch runs up to four times before all its tables are there. The way back could share the first
trace's batches, and an aggregation switch's 44 `link` reads could be one.
