# W117: an outage next to a transient was misdated, or missing

**Found by** a model testing the answers, as a lead.

**How it showed.** Beside an older loss, an outage that ended during a transient was listed twice, once from the older loss's beginning. One that outlasted a transient began again at its end. One that began during a transient had no beginning of its own.

**Cause.** `Surges` and `Growth` compared shares at moments when a transient had taken some of the packets first, or had added its own.

**Fix.** `Surges` prefers the share after the transient, and looks back through one. `Growth` leaves a passing dead member's loss out of what was lost before a rise.

**Test.** The first three of `BesideReroutingTest`. Their histories were seen to give those answers in a script.

**Cost.** Two outages with only a transient between them are listed as one.
