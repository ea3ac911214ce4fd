# Release 0.1.0 at full load

This is release 0.1.0 on an easier workload, against the looser targets of its time.

```sh
./fabricwise sim run scenarios/tallgrass.yaml
```

This is 6,000 switches, 400,000 changes and 40 million packets a second, and 100 questions a second on
five recorders with TLS, of which one is paused and one killed. It takes 4 minutes and 29 GB of disk. The
simulator takes 9 cores beside the recorders.

The first three columns are consecutive runs at commit 508f99a, on an otherwise idle 32-core AMD EPYC virtual machine. The command exits 1 when the waits do not hold.
The last is one run of `scenarios/tallgrass-variant.yaml` at eeb3c27. It has another seed, skew and incidents, and nothing was tuned on it.

| Measure | Target | Run 1 | Run 2 | Run 3 | Variant | |
|---|--:|--:|--:|--:|--:|---|
| Right answers | All | All 14,599 | All | All | All 14,646 | Met |
| Changes and packets recorded | All | All | All | All | All | Met |
| Question wait, p50 | | 24 ms | 24 ms | 24 ms | 23 ms | |
| Question wait, p99 | 100 ms | 130 ms | 164 ms | 76 ms | 338 ms | Met in one |
| The same, with one recorder down | 100 ms | 183 ms | 221 ms | 64 ms | 404 ms | Met in one |
| Question wait, worst | 1 s | 415 ms | 468 ms | 234 ms | 709 ms | Met |
| From a fault to the first right answer | 3 s | 1.3 s | 1.3 s | 1.2 s | 1.2 s | Met |
| Acknowledgement, p99 | 100 ms | 93 ms | 361 ms | 81 ms | 130 ms | Met in two |
| Recorder CPU, all five | 12 cores | 10.7 | 10.7 | 10.7 | 10.7 | Met |
| Recorder memory, the largest | 8 GiB | 5.8 GiB | 5.7 GiB | 5.6 GiB | 5.8 GiB | Met |
| Disk for a state record | 20 B | 16.5 B | 17.9 B | 18.7 B | 17.1 B | Met |
| Vertices in a proof, p50 and most | | 74, 83 | 74, 83 | 74, 83 | 74, 84 | |

Most 5 s spans have a p99 of 45 to 85 ms. A run holds or fails on the first half second of the storm, which asks 500 questions in 2 s about an incident that
most nodes have not yet met, while a recorder is dead. The variant's storm is dearer, since its bug picks switches by a wildcard, and its simulator once fell 3.3 s behind.
The [journal](holding-full-load.md) has the causes. The askers' connections are open beforehand, and the nodes
have the compiler threads of [their own size](../../docs/scenarios.md).

Packets outgrow their budget in this scenario, so their size is measured by [the benchmark](figures-before-0.2.0.md#the-benchmark).
