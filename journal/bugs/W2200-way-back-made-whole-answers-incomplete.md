# W2200: a lagging switch on the way back made whole answers incomplete

**Found by** a model comparing 122 hand-written histories with ca6e27d9. The fix of [W9010 and W9011](W9010-W9011-lost-replies-go-unsaid.md) caused it.

**How it showed.** The source's own switch denies replies, or did for a while. Another switch, which only some replies pass, lags or has a gap.
`no_fault` became `unknown`, and the cause of a loss that was over became only likely. With a gap, that lasts as long as the window holds it.

**Cause.** `LostReplies` took over what any switch of the way back lacked, at each moment for which it reports a loss. The release did so only for `no_fault`, at the window's end.

**Options.**

- Take over nothing. A stale table alone could then show a loss in a complete answer.
- Leave out the ways through such a switch. A deny of all replies would then have a share of 0.5.
- Take nothing over from switches if each place of loss is also reached through switches that lack nothing. Chosen. The release's case is unchanged.

**What is left.** The share of such a loss counts that switch with its last known tables. An answer stays incomplete if only those tables show a place of loss, where the release said nothing of it.

**Tests.** Three in `WayBackTest`. Two failed before, and the third holds the limit of the rule.

## Reversed

The share from stale tables broke the law that [late data does not matter](../decisions/laws-of-why.md). So did the rest of this fix: the switch that is behind may be losing replies, and then the first line is wrong.
Such a switch is now always named, and the answer is incomplete until it has caught up. It keeps its causes. A gap before the window's end still leaves a loss that is over complete.
Test: `WayBackTest.aLaggingSwitchThatOnlyRepliesPassIsNamedBesideALossThatIsOver`.
