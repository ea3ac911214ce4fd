# Nothing final on one node's view

**Problem.** A recorder that had been frozen for 2 s, monotonic clock and all, found every batch "more than a second ahead", and said `WHY_INVALID`. The agent
stopped the devices and dropped their records: in 20 of 20 runs on real processes. A step of all wall clocks by 3 s did it in 7 of 20, because the nodes follow a step a moment
apart. The simulation had neither fault. Its pause left the monotonic clock running, and it stepped only one wall clock. With both added, 65 of the first 150 seeds failed.

## A time that is ahead

| Option | Verdict |
|---|---|
| A wider margin | A longer freeze beats any margin |
| Refuse for good when two replicas agree | After a restart with the clocks set back, all three agree, and the agent got its time from them |
| A new kind of refusal | Senders must take an unknown one as busy anyway, so it would only add a case |
| **Always busy for agents** | Chosen. The time comes true by waiting, so the refusal was never final in fact. It also mends agents of 0.1.0 |

The price: an agent that is started at a time in the future waits, and logs why, where it used to fail.

JSON Lines still need an error for the year 2126. A node cannot tell that it was frozen, so it asks: the line is bad only once most nodes have answered pings sent
after the request came, with neither clock well ahead. That costs a bad request about 100 ms, and a good one nothing.

A thawed node also used to wait 5 s before it stepped. A peer's cluster time in a reply is a lower bound however slow the reply was, so stepping to what a majority
has reached needs no patience.

## What else rested on one view

| Found by reading | Now |
|---|---|
| A frame's format, a malformed entry, a credential's grant: one node decides, and it may run another release | The agent stops a device only on the word of two nodes. One rule covers these and any that come later |
| A claim gave up after 20 quick refusals, which a clock that is set back causes | A live agent goes on, twice a second |
| A spool's marks passed the beginning of a successor whose clock was behind, and the spool was deleted | Its entries go without marks |
| A jump of the agent's clock closed counts and packets that were in the caller's hands | They close by the old time for a second more |
| `WHY_HOLE`, `WHY_SUPERSEDED`, other content for an id | Unchanged: two replicas, or confirmed data |

## A question to a node that has just thawed

The first full `clocks` trial to get that far broke `fresh`. A node that had been frozen for 10 s answered `explain` as of the freeze, 0.9 s after it woke: on starved cores it took 2 s to step its time.
On an idle machine the opening is a ping or two, but every request that waited in its sockets falls into it.

| Option | Verdict |
|---|---|
| Look for a jump in a local clock | Both were frozen |
| Have the client send its time | Its clock may be the wrong one, and a plain HTTP client sends none |
| Wait for the next regular ping, as JSON Lines do | 50 ms on average for every question about now |
| **Ping two peers at once, while the answer is worked out** | Chosen. One reply is enough under one fault. Requests that arrive meanwhile share the next ping. The cost has not been measured: it is the excess of one round trip over the answer's own time |

## A suspended agent

It stamps with the old time until its next replies. The worst of that was an effect dated seconds before its cause, since `observe` took the sender's time for the wrong one. It now waits for the recorders first.

A change that the device made by itself in those 200 ms was still dated early, and nothing said so.

| Option | Outcome |
|---|---|
| Compare with the wall clock or the boot-time clock | A VM's are frozen too, and it is a second clock reading for each change |
| Record a gap whenever the agent's time jumps | It would put one on every busy device at a step of the recorders' clocks, which must only delay, and after a spell of late replies |
| Stamp again when the truth is known | The record may be saved by then, and a resend must be the same bytes |
| **Record a gap when a recorder's uptime has outrun the agent's clock** | Chosen (`Suspensions`). The agent's side is measured from one frame's sending to a later reply's arrival, so no delay can feign it, and a restart only lowers uptime. A change costs one more volatile read |

One recorder's word opens the gap, since a needless gap is only an incomplete answer. The clock still moves only with the median.
`SuspendedAgentTest` also checks that steps, a frozen recorder and a restart of all make no gap.

### The batch before the gap

The misdated change went out with its mark, and the gap came with the next batch. The test looked only at the end. Made to look at each replica every half millisecond, it failed in all five stories with a suspension.

| Option | Outcome |
|---|---|
| Hold each mark until a reply has vouched for the stamps under it | With no fault at all, a question just after an acknowledgement would no longer show the change, or each change would take two batches |
| The recorder refuses a frame that seems late | A slow link or a queue would be refused for ever, and overload would send its entries twice |
| **The recorder saves a late frame, and lowers its marks to what has been vouched for** | Chosen (`Proviso`). It is the first option, paid for only by frames over 100 ms late. Being wrong about lateness costs a round trip, so cluster time will do. A frame grows by about 20 bytes, and one or two for each batch with a change |

A backlog of several batches was a second way in: the clock was right again before the batch with the gap's record went. Those before it now carry no mark. My first test of that passed without the fix, because all its changes had one stamp.

Starting the gap at the last acknowledged mark would keep earlier answers complete. It starts earlier all the same, since a recorder on the suspended machine takes the frame for punctual. There the gap still comes a batch late.

Counts and packets had no gap, on the ground that they carry the same early time as the tables that they met. But a listing shows their times as facts, so they now get one. They close 300 ms after
their stamps at the earliest, by when a reply has come, and nothing closes from then until the gap is noted.

### A paused process

With its clocks running on, the agent could wake before the data plane, and close an interval whose last counts were in a caller's hands. They read as lost packets until their gap was saved.
`countsWatermark` is the exact cure, and an agent that is given none now treats a pause like a step of the clock (`Pauses`). A data plane that falls behind by itself still needs the watermark: nothing else can know.

## Left

Two guards against a lost disk wait out a round's 2 s on the monotonic clock. A coordinator that is frozen across a whole wipe and refill could count a vote later than that.
No seed has shown it, and it takes a second slow node besides.

## Changed tests

`RefusalTest#theFutureIsRefused` asked for the final refusal that was the defect. It now asks for busy over gRPC, and for the same refusal as before from inside the node.
The check that cluster time stays within 0.5 s of the wall clocks has to excuse these faults. My first version excused their sum, on every node and for good, and a model that reviewed it
found that too lax. `ClockChecker` excuses a fault's own size on the nodes that it touches, shrinks the excuse as they recover, and requires that they do. Two seeds corrected it:
a node may step to what the clocks showed up to 5 s before they were set back, and one that starts behind and is then frozen is behind by both.
My first story for stepped clocks passed on the old code: one step seldom catches a batch. It takes ten.
