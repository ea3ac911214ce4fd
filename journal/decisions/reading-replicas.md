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

## A question's reads

As of f3c83a8.

The asked node runs the diagnosis, and fetches what the feed lacks a level at a time.

1. Each read goes to one replica of its device: this node if possible. One that has not answered in
   3 ms (15 for a large batch, and up to 40 if all are slow) is [pinged](storms-at-a-fault.md#silent-or-only-busy). If it stays silent the next is asked, and it is ranked last until it does answer.
2. A result says through when the device is complete. If that is not far enough and the device is still recording, the other replicas are asked, and the furthest counts. For any other device, or if a record is not
   there, the replica first catches up on that device from its peers and then answers again. While any node is away or behind, a mark that is over 3 s old needs [a second replica](../../docs/replication.md#beyond-one-failure).
3. A node that is asked for records also returns the ancestors that it holds. The asker keeps whole copies of the inventory, and of other devices that write little and that proofs keep citing.
4. Once the tables show a loss, what its answer will probably read of the switches on its way is fetched with the pair's counts. The first read about a destination fetches that destination's recent records from the whole control plane. Later reads and questions are served from those.
5. Each reply says when the device's relations last changed. The asker keeps what its selects found,
   in up to a sixteenth of its heap, for any window inside the one it read, or
   a later one if the relation is unchanged. So it reads a spine's links and members once,
   and questions about one incident share their reads, also those still under way.
6. A relation of up to 256 records that is asked for key after key is read whole, once.

Switches' forwarding tables come from the index. Of an ECMP group with eight or more next hops, a trace decides the first, and takes as one those that hold the same all through the window.
One that differs, changes or is cited is decided alone. Answers are the same without the index.

A replica that could not check with its peers never says "absent": the read is `unreachable`, and
the answer incomplete.

The Java client asks the node with the fewest of its requests under way, and a node that has been answering twice as slowly gets half as many questions. But one pair keeps to one node, unless that has lately failed or has three more requests under way than another. It asks a second when the first
answers no ping, or is very slow. It does that promptly for a tenth of its requests and
ten more a second, and for any request after 2 s or whose node alone has been silent for 300 ms, so an overloaded cluster is not asked everything five times. A busy node turns such a second request away, and the loser is cancelled once 300 ms old. The client keeps at most 32 requests open to one node.
Questions beyond that wait in one queue, for whichever node first has room. If a node has three under way and has answered neither them nor a ping for 60 ms, while another has, they are offered to the others.

With 64 racks or more, a starting node compiles its code with up to 600 practice questions, one at a
time, once it no longer stands by, and only while no real ones come. It rests twice as long as each took. Nothing is recorded.
