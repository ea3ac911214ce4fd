# Racks over time

**Problem.** A rack's beginning, switches and addresses came from the window's records. A tester got five wrong answers from that in plain use: W742, W744, W746, W747 and W751.
Of the 28 cases in `InventoryChangesTest`, 14 failed.

| Question | Option | Result |
|---|---|---|
| When did a listing begin? | Read `rack` over 33 days in place of the window | Not built. It changes the reads, so saved evidence would no longer replay |
| | Use the 33 days that are read for the racks around it | **Chosen.** No further read |
| A move | A flow class for each switch, each linked to the one before | Not built. Some 25 places take a class's beginning for the pair's |
| | One class, whose trace reads the `rack` tuple as a table | **Chosen.** Attachments already work so. Only a rack that has moved pays a read |
| An inner rack comes or goes | Cut the outer rack's class in time | Not built. The parts have different headers, so every new rack would restart an outage of the outside |
| | Mask the addresses while they are another rack's | Not built. A timeline takes masked headers as delivered, and so as having worked |
| | One class for the lasting addresses, and one for each prefix that comes or goes | **Chosen.** It is what a rack that gains a subnet already gets |

All 28 cases pass. What remains: a prefix that an inner rack gave up before the window is taken to have been the outer rack's all along. A class for each of 33 days'
removals would soon pass the limit of 64, and distort every predicted share.

**Later.** These choices caused W976, W977, W980, W982 and C979. A trace's `rack` table is now made of the listing's moves, with no read, and the limit of 64 counts listed prefixes, not classes.

## The exact rules

As of f3c83a8.

A rack stands for all its prefixes, IPv4 and IPv6, each with the same weight and for as long as the inventory listed it. So a new rack had no outage before it existed.
If just one family has never had a route between the racks, either way, it is listed in `context.unused`, unless one of its addresses is asked about or the counts show its packets dropped.
A controller or monitor counts until it left the inventory, and a controller also for a loss that began by then.
A prefix is the same however it is spelled. An entry that is recorded in two spellings with one value lasts until both are removed.

An address or a smaller prefix asks about just those hosts, and `--port` and `--protocol` about one service. Counts are for the whole
pair, so such an answer is incomplete if they show loss that the tables do not. So is a `no_fault` with three or more packets unaccounted
for, unless a packet with those headers arrived in the window's last 3 s.

- Packets enter in equal shares at each switch that is up: no monitor calls it dead, and its `outlet`s to the rack, if it records any, are not all down. If no switch is up, all are lost. Any switch that has the rack attached may deliver them.
  No record says which switch the hosts really use. So a fault behind a standby switch is a complete, `predicted` loss of that switch's share, even while every packet arrives. On [adapters](../../docs/adapters.md#what-an-adapter-does-not-see) it is incomplete.
- An address is in the rack with the longest prefix, so the outside can be a rack of `0.0.0.0/0`. A prefix that an inner rack takes or gives up within the window is, for its time, one more prefix of the outer. Packets for an inner rack that are delivered to the outer are `wrong_rack`.
- Recording `rack` again with another switch moves the rack, and a loss is followed back across that. A removal that is written back within 3 s changes nothing. While the former switch still has it `attached`, both are traced, and answers are incomplete.
