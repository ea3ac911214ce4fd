# One spell for the whole pair (W171, W182, W183, W185, W189, W191, W194, C65)

**The rule:** each class of headers has its own timeline, whose segments are delivered, lost or unknown. Every time in an answer is read off those. [The design](../decisions/class-timeline.md).

| Id | What was wrong | Now | Test |
|---|---|---|---|
| W171 | Overlapping edits of an allow-list left a permit out, or misdated a loss | Each port has its own outage | `MixedFiltersTest`, `RandomFiltersTest` seed 45 |
| W182, W185 | Unmodelled time, or a switch with no tables, was taken for delivery | It is unknown, and `began` is null | `HardMomentsTest`, `UnsureTimesTest` |
| W183 | A deny that was lifted behind a blackhole was listed as going on | It is listed only while it would still take the packets | `MixedFiltersTest` |
| W189 | A port was unused if the window had no drop | Its silence must reach back to the outage's beginning | `OutagesTest` |
| W191 | Only ports could be unused | So can the hosts that an allow-list leaves out | `OutagesTest` |
| W194 | A removed permit that dropped nothing set `grew` | An outage that is not shown to drop packets is passed over. With counts alone the answer is incomplete | `OutagesTest` |
| C65 | Work grew with the square of the changes | Tables move forward, and leaks are found by their phase | `LongWindowsTest`, by bytes allocated |

W182 and W185 cannot be given a beginning: the records do not say what the unknown tables did.
