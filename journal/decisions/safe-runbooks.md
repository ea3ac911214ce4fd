# Following our own runbook

## The problem

An outside check did what the docs and alerts say. Rotating two nodes' certificates took two of three nodes down, with exit 0. A rolling restart that followed `/ready`
left devices 80 s behind. The tests had missed the first because a local cluster's nodes read the very file that the command writes.

## Rotating a node's certificate

| Option | |
|---|---|
| Two commands, with a copy by hand between them | Safe only if the second checks the first, and the alert's advice becomes three steps on two machines |
| Send it, and restart the node | A minute on two copies for each node, and it needs a service manager |
| Send it, and revoke at once | Both peers close its connections within the same second, and its first new ones resume the old TLS session and are refused |
| Send it, have one peer at a time drop it and see it back, then revoke | Chosen. One broken link is a fault that the protocol already takes |

The node is one of those peers, since it calls itself in a sweep. It was left out at first, and `RunbookTest` failed only when such a connection happened to be open. It now opens one.

A node that has been revoked by force is sent nothing, since clients do not check revocations and the thief may be the one who answers.

## What `/ready` means

It said 200 after 15 s however much was left to copy, because it was made to say when a node takes requests. That is now `/serving`.

"Every shard is whole" is what a rolling restart needs. But as a standing condition, one death would make every node unready, and a load balancer that was set up for 0.1.0 would
drop them all. So a node has to see that once after it starts, and then speaks for itself.

## Keepers

Ratis's `RaftConfigurationImpl.changeMajority` refuses a change unless more members stay than are new, except from one to two. A group that is founded anew starts with the
first member alone. If that one was drained, it tried to swap itself out, and looked for an heir among none. One or two keepers now only grow.

## What following the alerts found

| Advice | What happened |
|---|---|
| Shorten `changes.age` | The node refused to start, since `counts.age` was then longer. The advice now names both |
| The same, with every node over its budget | Such a node never counts as caught up, and only those swept. So none ever had room again |
| Raise the budget | `node restart` waited for the full node itself to catch up |
| Add nodes | Nothing compacted the store after shards had left it |

Replicas reach their budgets one after another, and the first would fall behind the point that a sweep needs. So a node over its budget still copies, up to a quarter more.

## Ready, but still cold

On five machines of four cores, a rolling restart by `/ready` left three questions incomplete, and one waited 1,796 ms. The node that had just returned said `/ready` 6 s after it listened,
and used 93 to 95% of its cores until 16 s after, against 50% once warm. It passed for keeping up because its peers made the quorums. With one of them stopped, writes through it took 400 to 900 ms, and
checks with peers, which get 500 ms, presumably timed out.

| Option | Outcome |
|---|---|
| Give checks longer | The answers would be complete, and later still |
| Delay `/serving` | A node that takes no work does not warm up |
| Wait a fixed time | An idle cluster would wait as well |
| **`/ready` waits for spare cores, for 40 s at most** | Chosen (`WarmUp`). On that run's figures it would have come about 14 s later. It has not been tried on those machines |

That spares the next stop a slow node, but was not the whole cause. The run's record was not kept, so the rest is from reading the code. Each has a test, and a slow link to one replica reproduced the run's answers.

| Found | Now |
|---|---|
| A check that ran out of time became `unreachable`, with both replicas up | It [waits](reading-replicas.md#how-long-a-check-may-take). The first option above was needed as well |
| The cores were measured between two calls of `/ready`, so the idle time before the node took work could pass for warm | Only a second in which it served counts |
| `node restart` did not wait for it, and no node knew that another was cold | Pings carry it, and one rule serves `/ready` and `node restart` |
| A node that had just started took the peers that it had not yet reached for dead, so it thought itself needed, and took questions that it could not answer in full | It stands by while it connects, if a peer serves. Standing by regardless failed `RepairTest`, in which none does |

The stop itself and the client's hedging were read too, and left. A node closes its port first, so requests fail at once and move on. A hedge cannot help when every node waits for the same peer.

The check was also tried on three nodes of one core each, on a busy machine. That says nothing on waits: before and after, they were up to 2.5 s for a question even with no fault, and none failed.

## What ready means

As of f3c83a8.

A node is *ready* while it has all that the nodes which are up can give it, and hears most of its cluster. After a start it must also once see every shard with all its copies, none moving, and no node *warming up*.
It does not wait for a node that has been silent for 5 s, so one death leaves the others ready. Do not restart a node for not being ready.

In its first 40 s, a node is warming up unless it has served for the last second on at most three quarters of its cores. Until then it could not take over a neighbour's work.
