# C7154, C7156: an idle Java switch that does not call `countFrom` makes answers incomplete

**Found by** a model that tried to break the writers' fixes.

**How it shows.** A program that was written for 0.2.0 opens a switch. The time until its first packet is a gap (C7156). If none reaches it, a total silent loss is incomplete, and `losses` does not list it (C7154).

**Cause.** It is the price of [W6453](W6453-device-without-counts-invented-a-loss.md)'s fix. Without a word from the program, a switch that has had no packet looks like one that does not count.

| Not chosen | Why |
|---|---|
| Let a first count vouch back to the opening | A program that begins to count later gets W6453's complete, false loss |
| Take an incarnation to count if the last did | The same, and 0.2.0 marked every device |

**Remedy.** Call `countFrom(agent.now())` as the switch starts, which the changelog gives as an upgrade step. `HandedOverTest` holds the agent to this.
