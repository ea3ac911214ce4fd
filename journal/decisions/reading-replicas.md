# Reading from one replica

## The problem

A question makes some tens of dependent calls, each over up to 186 switches, and must stay right and
fast while a replica is dead, paused or catching up.

## Options

These were reasoned through, not timed.

| Option | Why not |
|---|---|
| Read two replicas every time | Doubles the largest cost of a question, and waits for the slower of two |
| Read one, and trust it | A replica that was paused gives an old mark, so a healthy device looks lagging and the answer is needlessly incomplete |
| Read one, and check with its peers only when the result leaves doubt (chosen) | A device that really is lagging costs an extra round on every read |

A result carries its coverage, so the asker can tell for itself whether another replica could know
more: the mark is too old, there is a hole, or a record is not there. Only then does the replica
catch up on that device and answer again. If it cannot reach enough peers, "not there" becomes
`unreachable`.

Heartbeats take half a second to show a paused node, which would cost every call of a question the
15 ms hedge. So one overdue request ranks that node last until it answers.

Ancestors that a peer sends along go into a cache, not into the caller's result. Otherwise what a
diagnosis sees would depend on which node replied.

## How long a check may take

Every check with the peers had 500 ms, and one that ran out made an absent stream `unreachable`. So a slow peer cost the answer, and not only time. Even a question about yesterday needs such a check
if a switch on its path has no counts, and with one replica stopped it must wait for the slower of the other two.

| Option | Why not |
|---|---|
| Give every check longer | Most only freshen a result. Under overload, or in `status` over thousands of devices, they would all hold their threads for seconds |
| Ask again after 500 ms | A peer that needs 600 ms never makes it |
| Answer 503, so that the client moves on | The next node needs the same slow peer |
| Wait long only for reads that are nothing without the check, in a request of their own (chosen) | A question that meets two slow or full replicas takes seconds to be incomplete. With two down it is as quick as before |

Three processes held the example's 17 records. One was stopped, and a proxy delayed what was sent to another, so that its pings still came back and no log called it down. The third was asked `why`, twice for each delay.

| Delay | Before | After |
|---|---|---|
| 0.3 s | Complete in 0.7 s | The same |
| 0.5 s | Switches `unreachable`, in 2.1 and 3.1 s | Complete in 1.1 s |
| 0.7 s | The same, in 3.9 s | Complete in 1.5 s |

I had expected complete answers to come later. They come sooner, because a check that fails is made again by each later read.

A waiting check asked its peers again every 100 ms, which would have been 45 times. The pause now grows with its age.

## Wrong guesses

- Coverage seemed enough to spot any stale replica. It is not: a replica that was away for the whole
  of a device's first incarnation shows no sign of it, and would claim that the device held nothing.
  A read from before the first known incarnation is now in doubt unless that incarnation is number 1.
