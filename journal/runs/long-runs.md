# What half an hour, a month and twice the load showed

[Another file](figures-before-0.2.0.md#long-runs-and-old-history) has the figures, and [retention](../decisions/retention.md#at-full-load) what changed in the sweep.

## A question that ended every node

Backdated history has a row of counts for each hour, which hid the real case: a row for each second. One question about 30 days
of those held 5 million rows and took 3 to 6 s. Six at once exhausted the 1.5 GiB heap of all three nodes, since the client asks
another node when one is slow or gone.

| Option | Why not, or result |
|---|---|
| Refuse long windows | A fault in the tables needs no old counts, and would be refused too |
| Have the store sum old rows into hours | 30 s of 5% loss is under the floor in an hour's sum, so the answer would be a wrong `no_fault`. One switch cannot tell which seconds were clean |
| Read a day at a time, and join clean minutes once both ends' rows are together | Built. The six were all right, in 9 to 12 s, and one alone takes 3 s |

Placing a silent loss had the same flaw, found by reading: it asked 186 switches for every second of the loss. It now asks for the last 900 intervals.

## Thirty days

In a profile of the month's questions, which leaves out the time inside RocksDB, half of the samples were in
selects, mostly waiting for the processor's cache: a select searches every run of a stream's index up to its window, with two cache
look-ups for each, and an ordinary switch had 32,000 records where an hour gives it 6,000. Merging a quiet stream's runs further would
cut that, and was not tried.

The first comparison was worthless: the month ran on a machine half as fast as the hour's, and seemed six times slower. Both were then run on one.

The cold restart mostly measures something else. All three nodes and the simulator share 8 cores, the nodes took 20 to 43 s to serve, and
then the agents' backlog competed with the compiler. The hour's history fared nearly as badly on the same machine. Nodes with
machines of their own and no backlog served in 4 to 7 s. Why the start itself took so much longer is not known.

## Past twice the load

At 2.5 times, recording kept up until questions began. The protocol thread of the two busiest nodes reached 0.8 cores, they missed pings, and
each fell over 20,000 streams behind. Unconfirmed tails then filled the memory of all five, which refused packets, as they should before changes.
It does not settle at what the nodes could take: packets fell from 100 million a second to 0.3, because catching up costs that same thread more than keeping up.
All was acknowledged within a minute of the load's end.

## Full collections

Three minutes had never shown one. From the fourth minute on, G1's mixed collections began with the heap 90% full and ran out of room,
and from the eleventh each node made 7 to 18 full collections of up to 0.5 s, with 1.4 GiB live. `G1ReservePercent=25` on three
of five nodes for 200 s cost 12% more young collections, and that run was too short to show a gain.
