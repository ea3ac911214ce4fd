# Packet blocks: the bytes were met, the CPU was not

The targets are 3 bytes and 20 to 50 ns for a packet. A flow has about 20 packets, so whatever is
spent on a flow counts a twentieth. Figures are from `AgentBenchmark`, on a 32-core machine with a
load of 20 to 45 from other work; differences under about 15% mean nothing.

## Format

A packet is one byte that gives the width of its gap, the class of its length and whether its IP id
jumps, and then the bits that this leaves open. zstd compresses the bytes; the open bits are noise
and are stored as they are. Two lengths cost no bits, and the writer learns which from the traffic.

Flows are bit-packed columns, not zstd, because ports, first ids and template numbers are close to
uniform in a range. A block names hundreds of switches only once or twice each, so a dictionary of
names would not pay: a name is stored as a stem and two numbers. I did not build the zstd or the
dictionary version, so those two choices are reasoned, not measured.

The result is 2.60 bytes a packet over the whole fabric, and 2.72 for an average rack. The
benchmark makes up its template and member numbers, scattered over 16,000; a switch with a longer
history has wider ones. Counts add 0.38 bytes in the first second, when every pair needs a witness,
and fall to 0.11 by the tenth.

## CPU

| Version | ns a packet, 6,000 switches |
|---|---|
| A buffer for each column of each device, library hash maps | 154 to 203 (elapsed time) |
| One log for each device, split at sealing; keys beside values | 157 to 203 (thread CPU) |
| The same with transparent huge pages | 156 to 184 |
| The same code, one switch in the process | 73 to 98 |

The first profile was nearly all first touches of cold objects, so I guessed that touching fewer
would halve the cost. It made no difference that this machine could show. I kept the single log,
since it keeps fewer buffers for each device.

The one-switch run showed why the guess was incomplete: half the cost remains when everything is in
cache. There, of 625 samples in the agent, the loop over packets has 56. Staging a flow has 115,
unstaging and interning its hops 138, and counts blocks 95. The cost is per flow, spread over about
45 fields that are each written, read and written again.

Not tried then: letting a switch hand over each hop already encoded, once for each template and member,
and handing over trains grouped by ending switch. The first would remove most of the work per flow,
and the second most of the cache misses. [simulator-cache-misses.md](simulator-cache-misses.md) has the second, and a
part of the first.

## The format

As of f3c83a8.

Both kinds of block (`io.fabricwise.model.codec`) begin with a version, a CRC-32C, a time span, a
count and a sorted directory of rack pairs. `BlockHeader.read` decodes only that. The rest
is bit-packed columns, which a recorder unpacks once before it accepts the block. A packet block holds each flow once, IPv4 or IPv6, with its path. Each packet
adds its time to the microsecond, its length and its IP id. Reading one pair unpacks the columns but
builds only that pair's objects.

A block may take 16 MiB and hold 1,048,576 packets and 65,536 pairs. A path may have 255 hops, and a
hop 8 choices. Anything malformed or larger is refused with a `BadInputException`.
