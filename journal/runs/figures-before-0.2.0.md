# Long runs, the benchmark and commands, before release 0.2.0

Each section names the commit that it measured. None was repeated for 0.2.0.

## Long runs and old history

These are single runs at commit c6c956c, with TLS, on AMD EPYC virtual machines of 8 cores and 32 GiB whose speeds differ by up to two times. The first two
use a [test bed](../../docs/test-bed.md): a machine and a 4.5 GiB heap for each of five recorders, and round trips of 2 ms or more through a tunnel.
The [journal](long-runs.md) has the causes.

### Half an hour

```sh manual
fabricwise sim run scenarios/endurance.yaml --cluster bed --hosts hosts.txt --share 0
```

This is Tallgrass's peak from five simulator hosts, with `packets.budget = 4GiB` and every age set to `10m`. All 177,281 answers were right and everything was
recorded. The wait was 158 ms at p99, which misses the target, and 892 ms at worst. Memory and waits step up when expiry begins, and then stay flat.

| Minutes | Wait, p50 | Wait, p99 | Recorder cores | Resident, the largest | One node's changes on disk |
|---|--:|--:|--:|--:|--:|
| 1 to 5 | 41 ms | 107 ms | 14.1 | 6.0 GiB | Up to 1.4 GiB |
| 5 to 10 | 40 ms | 111 ms | 14.8 | 6.1 GiB | 1.4 to 2.9 GiB |
| 10 to 15 | 48 ms | 156 ms | 18.6 | 6.4 GiB | 2.7 to 4.3 GiB |
| 15 to 20 | 54 ms | 162 ms | 20.1 | 6.5 GiB | 4.0 to 6.9 GiB |
| 20 to 25 | 49 ms | 145 ms | 19.1 | 6.5 GiB | 4.6 to 7.7 GiB |
| 25 to 30 | 49 ms | 151 ms | 18.5 | 6.5 GiB | 5.1 to 8.9 GiB |

Waits are the medians of the half-minutes' figures. Packets stayed at their budget, which held a minute of them, and counts at 3 GiB a node.
**Counts take 2.0 TB a day** in three copies.

The disk for changes had not levelled off. Sweeps ended 156, 196, 266 and 328 s apart, each with more to remove, and the peaks are the copies made while space is
given back. The last marked for 65 s and swept 371 million copies in 154 s.

### The highest load

```sh manual
fabricwise sim run scenarios/headroom.yaml --load 2 --cluster bed --hosts hosts.txt --share 0
```

Five recorders hold twice Tallgrass's load for a minute, on 19 cores in all, with no fault and no sweep. Ten simulator hosts offered it, and made the changes at the full rate in every run.

| `--load` | Changes a second | Packets a second | Wait, p50 and p99 | Acknowledgement, p99 | Answers |
|--:|--:|--:|--:|--:|---|
| 2 | 800,000 | 80 million | 50 and 261 ms | 562 ms | All 4,978 right |
| 2.5 | 1,000,000 | 100 million, falling to 0.3 | 5.8 and 10.7 s | 2.3 s | 4,986 right, 1 incomplete |
| 3 | 1,200,000 | 120 million offered, falling to 0.5 | 17 and 20 s at the end | Up to 3.3 s | Stopped before scoring |

The first thing to break is the one thread that runs replication, on the busiest nodes. They fall behind, and then all nodes refuse packets and go on taking changes.

### Thirty days

```sh manual
./fabricwise sim run scenarios/month.yaml
sed 's/history_s: 2592000/history_s: 3600/; s/-2591000/-3500/' scenarios/month.yaml > hour.yaml
./fabricwise sim run hour.yaml
```

The month has 205 million changes on Tallgrass's fabric, and takes 20 minutes, 27 GB of memory and 17 GB of disk. Three recorders share one machine with the simulator. After
three minutes of questions about any moment of the history, all are killed and their files leave the page cache. No answer was wrong.

| History | Machine | Before the restart: p50, p99 | Time to serve again | The whole run: p99 |
|---|---|--:|--:|--:|
| An hour | Fast | 17, 40 ms | 20 s | 59 ms |
| 30 days | Middling | 59, 145 ms | 41 s | 3.4 s |
| An hour | Slow | 39, 99 ms | 40 s | 2.9 s |
| 30 days | The same slow one, which this overloads | 111, 375 ms | 43 s | 23.5 s, and 6 answers incomplete |

Both aims are missed: waits on 30 days are about three times those on an hour, against two, and the p99 with a cold restart is over 1 s. That figure leaves out
questions until 5 s after the nodes serve, and is set by the agents' backlog. Without a backlog, on the five machines of the half-hour run, nodes restarted cold served in 4 to 7 s.
The first 300 questions then took 125 to 170 ms at the median and 974 ms at worst.

A window's own length costs time too. `scenarios/long-windows.yaml` asks about counts by the second: a day took 0.5 s and 30 days 3 s, on a busy 32-core machine at commit 6d16d27.

## The benchmark

```sh
./fabricwise bench
```

It runs three recorders and a simulated fabric of 352 switches for 30 s, with TLS and three copies. It
offers 20,000 changes and a million packets a second, asks 20 questions a second, and checks every
answer and promise. `--scale` multiplies the changes and packets. The rates are those offered, not the
most that the cluster takes.

The figures are the medians and ranges of [three runs](cost-of-the-fixes.md) at commit cbca1f9, alternating with release 0.1.0, on an
otherwise idle 32-core AMD EPYC virtual machine with JDK 25.

| Figure | cbca1f9 | 0.1.0 |
|---|--:|--:|
| Changes a second | 20,138 | 20,136 |
| Packets a second | 980,000 | 979,000 |
| Question wait, p50 | 36.1 ms (35.4 to 36.2) | 16.9 ms (15.7 to 18.5) |
| Question wait, p99 | 72 ms (71 to 91) | 41 ms (37 to 60) |
| Recorder cores, all three, compilation included | 5.1 (5.1 to 5.1) | 3.8 (3.5 to 4.0) |
| Disk for a state record, one copy | 16.2 B | 16.3 B |
| Disk for a packet, one copy | 2.43 B | 2.43 B |
| The same packet as a tree of its own, not compressed | 7,732 B | 7,747 B |

## Commands

These are from before release 0.1.0, and include the command's start. `why` was timed six times and `demo` three on the idle machine, and the rest while it was busy (a load average of 30 to 67).

| Command | Input | Time |
|---|---|---|
| `why` | The demo's fabric | 0.57 to 0.77 s, nearly all of it the JVM's start, against an aim of 0.5 |
| `demo` | Once built, at commit 3426896 | 16.2 to 16.4 s |
| `record` | A million lines of one device, three nodes | 7.7 to 8.9 s, in three runs |
| | Ten million | 55 s, in one run |
| `export` | The same million | 3.8 to 5.4 s |
| | Ten million | 46 s |
| `GET /v1/status` | 6,120 devices | 0.3 s; 3 to 6 s the first time after all nodes have restarted |

Large proofs are timed with the [peers](../../docs/peers.md), more machines in [scaling](../../docs/scaling.md), and the browser with the
[page](costs-of-parts.md#the-page). The costs of single parts are with the [agent](costs-of-parts.md#the-agent), the [rule engine](../../docs/rules.md),
[replication](../../docs/replication.md) and [storage](../../docs/storage.md).
