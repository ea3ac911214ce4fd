# Sweeps stopped in silence

**Found by** a model reviewing release 0.1.0.

**How it showed.** One lost reply stopped sweeps for good. So did a stream of 130 million records.

**Cause.** Upkeep's calls had no time limit, since a scan may take hours. And their `ObjectMapper` read no string of over 20 million characters.

**Fix.** A node sends a blank every second while it works, and the caller gives up after 15 s of silence, logs it and tries again. Strings have no
limit. The script for the long stream builds a call whose fields have since changed, so `NodesTest` has it again.

Sweeps also lengthened under an unbroken peak. What comes during a round is the next round's work. If marking a second of changes takes *m* seconds and sweeping it *s*, a rest of twice the mark made the rounds grow for ever once
3*m* + *s* reached 1, though the nodes could keep up until *m* + *s* does. No rest now stretches a round beyond the age (`SweepPace`).

The half-hour run had *m* near 0.07 (65 s for some 900 s of changes) and *s* near 0.5 (154 s for about 310). By that arithmetic it would have levelled off at rounds of about 7 minutes, with either rule. That has not been run: it needs the whole machine for an hour. What
[never expires](../../docs/storage.md#retention) still grows.

**Tests.** `NodesTest`. `SweepPaceTest` runs that arithmetic; it was not run with the old rule.

**Cost.** With a short age and a heavy load, marks can take more than a third of the time.
