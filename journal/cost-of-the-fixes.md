# What the fixes cost in speed

`./fabricwise bench --seconds 30 --scale 1`, on 32 idle cores, with release 0.1.0 and e8fe041 in turn. Each cell has the three runs in order.

| Figure | 0.1.0 | e8fe041 |
|---|---|---|
| Wait at p50, ms | 19.8, 16.4, 17.1 | 27.9, 31.1, 32.1 |
| Wait at p99, ms | 63.7, 39.3, 39.9 | 46.1, 58.3, 60.4 |
| Recorders' cores | 4.00, 3.61, 3.99 | 4.02, 4.47, 4.85 |
| Bytes for a record | 16.35, 17.35, 16.54 | 16.14, 16.15, 16.15 |
| Bytes for a packet | 2.43, 2.43, 2.43 | 2.42, 2.43, 2.43 |

The median wait is 1.8 times as long, and was worse in every run. Nobody has looked for the cause. The other ranges overlap or nearly touch. No run broke a promise.
