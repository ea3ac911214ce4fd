# A template for each hop, for each path, or reset on update

**Problem.** Packets must share their trees while 400,000 entries change each second.

**Method.** `experiments/run templates 20` plays Tallgrass in virtual time, with full tables, 400,000 changes and 40 million packets a second, and no incidents.
The agent's own output gives the hop figures. The same packets are then recorded again under each rival, with the product's packet blocks and state blocks.
The rivals run on an eighth of the ending switches, with 5.2 million packets a second, and are scaled up. These are counts and bytes, so it was run once.

| Scheme | Templates in second 1 | In second 10 | In second 20 | Bytes a template | Bytes a packet, second 20 |
|---|--:|--:|--:|--:|--:|
| For each hop (chosen) | 1,928,000 | 118,000 | 77,000 | 2.6 | 2.48 |
| For each path | 1,327,000 | 915,000 | 849,000 | 10.1 | 2.36 |
| For each path, reset once a second | 2,327,000 | 2,218,000 | 2,212,000 | 10.1 | 2.71 |
| For each path, reset on each update, as published | 36,992,000 | 36,996,000 | 36,991,000 | 10.1 | 11.46 |

The rivals are flattered. A path's template describes no hop, and only cites the entries. Resets arrive at once and cost no messages. A reset scheme's tree is
priced as a path template, and its packets as columns, not as the paper's row of three hashes. For all four, a template's size leaves out the index, comes from the switches that
filled a block, and gains from virtual time, which moves in steps of 5 ms.

**Choice.** A template for each hop, for the rate and not for the bytes. A template is a state record: it is checked, copied three times and indexed. For each path, they
would be twice as many as the changes themselves. For each hop, they are a fifth as many and still falling. With a reset on each update, 92% of packets record
their own tree, so next to nothing is shared.

**Wrong guess.** Path templates were expected to lose on disk too. They win by 5%: a flow then names one template instead of five hops with their ECMP members,
which saves 0.32 bytes a packet, and the templates cost 0.21. An index of 6 bytes a template would use up that lead, and they would have to be kept as long as the state is.

**What is open.** Neither rate had levelled off at 20 s. The path rate falls by about 1% a second by then.
Hop templates pay most at a cold start: 1.9 million in the first second.
