# How the agent sends, numbers its restarts and finds templates

## One batch in flight for each stream

With several batches in flight to different recorders, a later one can overtake an earlier one and be
refused as a hole, and a resend must cover a window. With one, a resend is "everything from the first
unacknowledged entry", and batches grow by themselves under load. The price is up to one more round
trip. I did not build the pipelined version, because this one met the target.

Against three local recorders, with 6,000 devices and 50,000 changes a second, on a busy machine:

| Five-second rounds | p50, ms | p99, ms | Bytes resent |
|---|---|---|---|
| The first, all JVMs cold | 9.8 | 1,172 | 0.4% |
| All well | 3.5 to 4.4 | 10 to 14 | up to 0.2% |
| One recorder paused | 3.8 to 3.9 | 10 to 13 | up to 0.2% |
| One killed, ten seconds after the paused one returned | 3.9 to 4.8 | 54 to 86 | up to 0.1% |

I did not find out why the last row is slower. It lasted for three rounds with almost nothing resent,
so it is not the moment of failing over.

## Late means later than the others

A fixed timeout must be short to hide a paused node, and then doubles the load when all nodes are
slow. So a frame is late when it takes four times what the quickest other node takes, and resending
for lateness draws on a budget that acknowledgements refill. In `SenderTest`'s virtual time, a paused,
killed or busy node costs under 20 ms at worst, and with all nodes at 400 ms under a tenth of the
bytes are resent.

## Incarnations are claimed

A number taken from the clock needs no round trip, but makes every id long, and every cause five
bytes longer. A counter on disk is lost with the disk. So a device claims 1 with an empty batch, and a
refusal tells it the highest in use. Any two of three recorders overlap, so no number is granted twice.

## Templates are found by what they cite

The design retires a template when an entry that overlaps it changes. That needs a search at every
change, and the class key, which only the rules module can work out. The agent instead looks templates
up by the versions that matched, which is right whatever has changed, and leaves the cache of
decisions to the switch.

## The cost of a change

At 400,000 changes a second over 6,000 devices a change costs 1.7 to 2.3 µs, against a target of 1 µs.
Replacing each stream's array queue by a linked list, and the lane's concurrent queue by links in the
streams, did not move that (1.8 to 2.3 µs before). With the same rate on 8 devices it is 1.2 to 1.6 µs,
and the sender's share falls from about 1,000 ns to under 500: at 6,000 devices nearly every change is
a protobuf batch of its own. Writing frames by hand is the next thing to try.
