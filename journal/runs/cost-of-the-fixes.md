# What the fixes cost

Each bug's file has its own cost. This is the sum, against release 0.1.0 (285e041).

## Speed

`./fabricwise bench --seconds 30 --scale 1`, on 32 idle cores, with release 0.1.0 and the later commit in turn. Each cell has the three runs in order.

| Figure | 0.1.0 | e8fe041 | 0.1.0 | 91e5ed4 | 0.1.0 | cbca1f9 |
|---|---|---|---|---|---|---|
| Wait at p50, ms | 19.8, 16.4, 17.1 | 27.9, 31.1, 32.1 | 21.0, 14.5, 15.4 | 29.6, 32.3, 31.5 | 18.5, 15.7, 16.9 | 35.4, 36.1, 36.2 |
| Wait at p99, ms | 63.7, 39.3, 39.9 | 46.1, 58.3, 60.4 | 64.1, 46.4, 49.6 | 82.5, 70.0, 60.1 | 60.4, 36.8, 40.7 | 90.9, 71.9, 70.6 |
| Recorders' cores | 4.00, 3.61, 3.99 | 4.02, 4.47, 4.85 | 4.61, 3.21, 3.51 | 5.37, 4.54, 4.54 | 4.01, 3.49, 3.77 | 5.12, 5.13, 5.07 |
| Bytes for a record | 16.35, 17.35, 16.54 | 16.14, 16.15, 16.15 | 16.92, 16.53, 16.89 | 16.14, 16.51, 16.61 | 16.34, 16.73, 16.34 | 16.14, 16.15, 16.15 |

A packet took 2.42 to 2.44 bytes in every run. At cbca1f9 the median wait is 2.1 times as long, and the recorders use 1.4 times the cores. Both were worse in every run. Most of the longer wait came with the first fixes, up to e8fe041.
Nobody has looked for the cause. No run broke a promise.

## Under the on-call load

This is against 1c5b57d, in [three alternating runs](oncall-26068ea.md) that saturate 32 cores. The first of 1c5b57d had a busy host.

| | 1c5b57d | 26068ea |
|---|---|---|
| Failed, of 21,776 questions | 5,033; 5,596; 4,859 | 2,621; 3,253; 3,668 |
| Right | 13,999; 14,717; 15,112 | 11,759; 13,994; 14,615 |
| Incomplete | 2,744; 1,463; 1,805 | 7,396; 4,529; 3,493 |
| Median wait, s | 0.69, 0.44, 0.45 | 1.43, 1.32, 0.99 |
| Share recorded | 0.20, 0.31, 0.36 | 0.21, 0.28, 0.27 |
| Changes a second | 182,000; 249,000; 246,000 | 191,000; 200,000; 222,000 |
| Acknowledgement p99, s | 3.1, 14.0, 2.8 | 3.9, 5.5, 6.6 |
| Catching up, s | 114, 98, 110 | 89, 93, 91 |

Fewer questions fail and catching up is quicker. Every other median is worse. No answer was wrong.
The change to admission in 26068ea [was undone afterwards](../bugs/K25-waiting-questions-were-a-flood.md), and its faster copying kept. That combination has not been measured. Without either, [24 to 31% failed](oncall-5b7af21.md).

## Availability

| Now | So that |
|---|---|
| A folder that was copied, or whose only live peer was down when it last wrote, needs both peers of a shard before it votes | An old disk cannot pass for current |
| If nodes were stopped in turn, the last to stop must return or be replaced before the others record | The same |
| A new cluster of four or more nodes serves only once all have been heard | Emptied nodes of an older cluster cannot pass for it |
| A one-node cluster syncs twice for each acknowledgement, and does not start on a damaged last write | Damage is not taken for a torn write |
| A lone progress line takes a further round between the nodes | It vouches for no lost records |
| A sweep waits for a stream that is being backed up, for up to an hour, and none runs beside a node of 0.1.0 | No copy mixes swept and unswept pages |
| A request may read an eighth of the heap, and a list of pairs may take 40 s | One request cannot end a node |
| `/ready` waits until a node has caught up, so a rolling restart takes longer | It is safe to stop the next |

## Answers that became incomplete

Release 0.1.0 called an answer complete unless some code said otherwise. Now time, tables and counts are unknown until a record vouches for them.
[Accuracy](../../docs/accuracy.md#results) has the share that is incomplete on generated incidents, and [this entry](../decisions/incomplete-answers.md) the reasons. Most are of these kinds:

- a change that may still have been on its way, above all if the controller makes no `sent` statements;
- a controller that declares no rules;
- a monitor or inventory that lags, and counts that a restart lost;
- real switches without probes or `adapter kernel`;
- a loss with joint causes whose beginning has expired ([W57](../bugs/W57-sweep-changes-the-causes.md)).

## Formats and protocol

The changelog of 8018822 lists each change. The store's format became `fabricwise store 5` in 20d9ec8. It opens version 4, and 0.1.0 refuses it.
