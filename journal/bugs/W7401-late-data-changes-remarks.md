# W7401: late data changed what complete answers listed

**Found by** [the laws](../decisions/laws-of-why.md).

**How it showed.** In 3 of 5,043 complete answers from part of the data, a remark differed from that of the whole. A transient was an earlier outage; the way back had grown; and a silent loss had the share 0.5, and then 0.465.

**Cause.** What was lacking to judge a leak was dropped if a later loss was the answer. The way back did not wait for the changes behind its outages. And a share included the second in which the packets were steered away.

**Fix.** The first two wait for records that are on their way. The share leaves that second out.

**Test.** `LateDataTest` has the first two, and the two below. The share has none of its own: two tries at a small history did not show it, and the law is what guards it.

**Two more,** on the next 500 seeds. A loss had another beginning while late counts hid that one of its two faults was idle (75100057). And it had not `grew`, while a switch that its packets had passed for a second was behind (75100197). Both now wait.
