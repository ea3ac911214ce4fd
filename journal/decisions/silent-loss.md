# Finding where a silent loss starts and ends

## Problem

The floor is 0.1%, but one packet lost of 100 is 1%, so a plain threshold reports background loss. And
a bad ECMP path loses whole flows of very uneven size, so a clean second does not mean that it is over.

Whether there is a spell is a likelihood-ratio test against the floor, over the stretch with the most
excess loss. In 7,200 questions about healthy pairs, with background loss of 0 to 0.09%, it never
reported one. The hard part was the end.

## Options

The test had silent drops of 10%, 50% or 100% at a ToR, an aggregation switch or one spine of nine,
2,000 packets a second, and questions 5 to 9 s after the last change.

| A spell is over when | Wrong | Called over too soon | Not called over |
|---|---|---|---|
| The missing loss is 6 times the burst size, estimated from the spell's own variance | 13 of 800 | 7 | 6 |
| 75 packets should have been lost, going by the median second | 8 of 1,600 | 3 | 5 |
| The same, and two clean intervals unless the loss was nearly total (new seeds) | 15 of 1,600 | 0 | 14 |
| The same with 45 packets (same seeds) | 3 of 1,600 | 0 | 2 |
| That, unchanged, on new seeds | 1 of 1,600 | 0 | 1 |

I expected the variance to be the principled choice. With five to ten samples of a heavy-tailed flow
size, one large flow sets it, and it was wrong in both directions. The 45 is about two mean flows of
the reference traffic; much larger flows would need a larger number.

The one other wrong answer in rows three and four is a 1.1% loss, five seconds old, that was not yet
significant and came out as `no_fault`.

## A bug that only real time showed

Intervals in which a leak opens or closes are left out of the search, but were not left out when the
symptom was chosen. A short discard route inside a 2% silent loss lent it its symptom and its switch.
In virtual time the route had changed exactly on interval boundaries.

## Silent loss among transients

Leaving those intervals out had a price. With several failures during 3 s of silent loss, nothing was left to compare: 5 of
150 such incidents were wrong, two of them as `no_fault`. An unsteady interval now counts if it lost clearly more than all
reported drops and 50 ms of each leak's share. It is never evidence that the loss is over, and one alone is no spell, since
one large flow in flight can fill it. A dead switch spoils only the intervals in which packets ended there.

That left 2 wrong of 500, in which the silent loss outlasted a fault in the tables by 28 and 151 ms. I had guessed the end from
how much of its usual loss the last interval held. Counts of whole seconds cannot tell, so that answer is now incomplete.

When the lossy switch died 3 s before the question, only one clean interval followed, and the loss was not called over. The
tables show at once that the packets no longer pass that switch, and that now ends the spell too.

## A lull in a long loss

A loss of 25% on 200 packets a second was called over once in 146 questions, after two quiet seconds. I drew flows of the reference sizes,
and asked 8,000 times while the loss went on, and 2,000 times 5 to 9 s after it had ended. The hardest case was a third of 100 packets a second, for 30 s.

| A spell is over when | Too soon | Not called over |
|---|---|---|
| 45 packets should have been lost | 2.04% | 0% |
| 150 packets | 0.01% | 9.4% |
| 45, and by the loss's own quiet seconds the lull has a chance under 1 in 10,000 | 0.06% | 7.8% |
| The same, 1 in 100,000 | 0.03% | 22.6% |

The third was kept. It does as well as the larger number, and adapts to flows of any size. On the four easier cases it missed the end in at most 1.7%.

## The second that the window cuts

Only whole intervals inside the window were compared, so a window that ended 0.4 s into a loss was a complete `no_fault`. But counts do not say
when in a second a packet went, so blaming that second is wrong whenever the loss began just after the window. Estimating the onset from the
next second's share fails on uneven flows: one second of a 33% loss read anything from 15% to 61%. So the window ends before such a second, and
says so. For the same reason a live window ends with the last closed second, up to 1.3 s back, unless the tables show an open fault.

## The exact rules

As of f3c83a8.

Packets that were sent, but neither delivered nor dropped where the tables predict, are an outage if they exceed
0.1% of those sent by more than chance would: 33 of 10,000, or 6 of 100. More is allowed for in a second in which the tables' own loss begins or ends.
The counts are the switches' own, or else the racks' [probes](../../docs/traffic.md#probes). A source that stops sending loses nothing.

| Question | Answer |
|---|---|
| Where? | Where switches reported most of the drops. Otherwise it is `silent`, at the switches that received more of the pair's bucket than they handled in the last 900 intervals. One that may have lost only other pairs' packets makes the answer incomplete. Probes cannot place it |
| Since when? | Up to a day before the window. It is cut where its places change, and while the tables keep the pair from them |
| What share? | The counted one, since it last jumped fourfold. In under 100,000 packets it is at most what the tables send through those switches, and at least the part of that which they surely lose |
| When is it over? | Once about 45 more packets should have been lost, and the lull is longer than its own earlier ones make likely |
| Beside a fault? | An open fault is diagnosed, and the rest is `context.unexplained`. If that is the newer, or it is not known which ended last, the answer is incomplete. A fault as old as the records hides no such loss, and is then listed in `context.earlier` |
