# Unknown counts: one rule for what is left out and what is lacking

## The problem

An answer was complete if nobody had added a lack. `PairCounts` dropped intervals by one rule and reported lacks by another, and each caller chose
a span to ask about. Eight wrong answers came from the places where those disagreed: W740, C745, W800 to W804 and W672.

## The design

`Uncounted` says when one device's counts are unknown, and why. `PairCounts` leaves out an interval only for such a span, and keeps the two together, so
its lacks are a list that it filters. Each conclusion asks for the spans that could hide its own evidence: silence for the counter's switch, a beginning
for the time up to the run's end, and a symptom for the packets that `OtherSwitches` cannot account for.

## Options

| Option | Result |
|---|---|
| Every interval that is left out makes every answer incomplete | By reading: a switch's death always takes a second's counts, so no answer about a dead switch would be complete. The same holds for the second in which recording begins. Those spans are marked as excused, and only `traffic` lacks them |
| Any gap on the way puts a standing filter in doubt | By reading: one restart of the source would do that for an hour, though the filter's own counter is known to be zero |
| **A gap counts where it could hide the evidence** | Built. The ten scripts and their controls pass |

A wrong guess: that a gap matters to a silent loss's beginning only if it comes before the run. Runs are found among the known intervals, so they join across a gap that may hide a recovery.

Another: that any switch's gap could hide a silent loss's evidence. One off the way can only change the symptom, which takes most of the run's packets (C981).
A gap of a filter's own switch does hide the evidence, however short it is (C975).

## Whose counts are needed

As of f3c83a8.

| Switch | Its counts are needed |
|---|---|
| The source's | While packets enter there: not while it is down, unplugged or detached and another carries them |
| One where the tables end packets | In seconds when the other counts do not add up |
| Any other | For packets that no switch is known to have delivered, dropped or silently lost. Those on the way and the destination's are asked first, and then their neighbours, cable by cable. A silent loss needs one off the way only if the unknown counts could change its symptom |

An answer that rests on a needed count which is shed, late or expired is incomplete, and names the switch. A silent loss with such a count in it or right before it has no `began`.
A switch that dies takes its last second's counts along. Only `traffic` is incomplete for that, as it is if the search would pass 2 million intervals, summed over the switches.
