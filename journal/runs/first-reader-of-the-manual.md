# The short manual's first reader

A model that had not seen Fabricwise read [the rewritten manual](../decisions/a-short-manual.md) as a network engineer would, at commit 38744648. It had a fresh clone, and read only the README and the pages that it leads to. No person has tried the manual.

It built the archive, ran the first cluster and the demo, diagnosed the outage, and got alerts in Debian's Prometheus and Alertmanager. It backed up and restored. With `serve` on loopback ports, it founded a cluster, added, drained and removed a node, restarted all, emptied a disk and rotated a certificate. Every `output` block that it tried matched.

## What stopped or misled it

| Page | What happened | Now |
|---|---|---|
| Operations, Security | It took "run them in the folder of `init`" for `cd prod`. The command then went to the demo, which `$FABRICWISE_CLUSTER` still named | The *admin folder* has a name, and the page sets the variable |
| Monitoring | Debian's Prometheus, started as written, stores in the system service's `/var/lib/prometheus`. The install check passes a path of its own, so it had not shown | The command gives a path |
| Monitoring | Alertmanager had one sentence, and the reader had to know its settings | A section, whose commands were run |
| Monitoring | Health checks "need no credential", so it tried plain HTTP, and got an empty reply | An example with TLS |
| On call, Incidents | `check` had no input that works on the demo. A diff of the guilty line exits 3, since the demo watches no files. Nor can the demo's line be reverted | An example that CI runs, and both facts |
| On call | `incidents` said 48 pairs and `impact` one | The other 47 send nothing |
| Getting started | The first answer begins with `Likely cause`, which the page hid behind `...` | Shown, with the reason |
| Operations | The runbook had `refused_*` and `skipped_replicas`, but `status` prints other words | Its words |
| Operations | `node list` shows a `map leader`, while Replication said that there is no leader | The map is explained |

A comparison with the manual of f3c83a8 brought back a dozen facts. Among them are the adapters' default of loopback, OpenFlow's limits on port names and links, `only_protocol`, `min_stay = 0s`, and the promises that hold beyond one failure.

## Left as it is

- While `node restart` waits for a warm-up, it prints "no node answered", followed by that node's answer.
- `check --diff` on the demo says "something that could stop the packets is not modelled". It does not say that the file is not watched.
- `node add` that only changes a running node's zone still says to copy its folder and start it.
- In the demo, `check --at TIME` is shown without its `FILE`, so it cannot be pasted.

## Not tried

systemd, several hosts, the page in a browser, Grafana, webhooks, a full disk, an upgrade, and the adapters. The machine was busy, so no time was judged.
