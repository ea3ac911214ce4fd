# K53: `losses` and `impact` across gaps were unchecked, and `-0.0` is exported as `0.0`

Two leads that a model had noted.

**Gaps.** `RandomGapsTest` asks both with every gap. It found one wrong `impact`, under [W944](W944-gaps-still-change-some-answers.md). Its fabric has four racks, so the choice of pairs by their sums is not covered:
[W1055](W1055-burst-hides-a-silent-outage.md) and [W1062](W1062-lost-counts-cancel-a-silent-loss.md) were there.

**Zero.** Not changed. A number is kept as an exact decimal in one spelling, so `1.25e2` comes back as `125` too, and decimals have one zero.
With the sign kept, a file that an earlier release recorded would be refused as other content when it is sent again.
