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
