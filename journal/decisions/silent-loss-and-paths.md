# Silent loss while the paths change

## Problem

The [statistics of a silent loss](silent-loss.md) were chosen on networks that stood still, and used only what the source sent and the
destination got. Silent loss is one generated kind in 30, so a run of 300 incidents holds ten and showed nothing. Asking about 900 of that kind alone
(`--kind silent_loss,stopped_source --count 1800 --seed 0`) gave a wrong window, verdict, share or edge in 136.

| What happened | Example | Why |
|---|---|---|
| A whole second was lost, and the answer was `no_fault` | Seed 446 | A lone lossy second beside a transient was always put down to packets in flight. This one was fixed before the 136 were counted |
| The loss began 20 s late | 5096 | At 111 packets a second, two seconds' flows all took the other plane. That was taken for a repair |
| It began 55 s early | 3176 | A drain had kept the pair off the switch for 0.8 s, which no second of counts shows |
| It went on, three seconds after its end | 20156 | The clean seconds had a transient in them, and so were no evidence |
| A fault was the latest loss, though silent loss outlasted it | 15266 | The fault dropped most of the packets, and the rest looked like a lull |
| The window was cut short before a loss that had already begun | 2276 | Ten packets lost inside the window were not significant by themselves |
| A third of the packets read as 76% | A live run | One flow filled the only whole second |

## Options

| Option | Outcome |
|---|---|
| Demand a longer lull, by smoothing the estimate of how often a loss is quiet | Not tried. By arithmetic it needs six clean seconds after a loss of three, and the end must show in about two |
| Measure a lull against the packets that the tables did not drop, and count clean seconds whatever the tables did in them | Kept. It needs no more reads |
| Place the loss first, and then ask what those switches received, and when the tables led there | Kept, for the latest loss only, since placing reads every switch on the way |
| Follow the loss by the switches' counts alone | Rejected. A bucket holds a 32nd of all pairs, so on a large fabric the others' packets would pass for a repair. Those counts may only veto an end that the pair's own show |

Packets in flight are lost on a link or to a dead switch, never inside a switch that lives to count them. So what a switch counted in and not
out is never excused by a change in the tables.

With these, 6 of the 136 were still wrong, and four of those have since been fixed. In seed 10106 a lull is still taken for a repair, so the loss begins 6 s late. In 19106 only 7 packets were lost inside the window.
Of 500 unused incidents (`--kind silent_loss,acl_port --count 500 --seed 70100000`), one was wrong other than in its causes: a `no_fault` where chance had lost 3 packets and about 60 were to be expected.

These figures let a window end before a lossy second that it cuts, also when the drop was switched on in the second before and lost next to nothing there. In seed 1556 it lost
0 of 2,000. The records are then those of a drop that began after the window, for which `unexplained` would be wrong.

A fault that takes all the packets also keeps them from the lossy switch, and so splits the silent loss in two. I would rather have kept it
whole, since "began" then points at a repair. But nothing shows that it went on meanwhile, so the first part is listed as earlier.

## Shares

One second's share is at the mercy of one flow. The tables say how much goes through the lossy switches, which bounds it from above. That, times the
pair's losses over all that they received, bounds it from below. Where the pair is alone in its bucket and the switch loses everything, the two meet.
Real switches hash unevenly, so from 100,000 packets on the observed share stands. That number is a judgement: no real switch was measured.

For a deny on one port, 25 packets of one flow once gave "all of the packets". A total now takes the 1,000 packets that an unused port does.
And where another leak takes the rest of the same path, every port loses the same, and the tables' share is exact.

## The second that a restart takes

Of 216 incomplete answers among 6,000 asked afterwards, 130 named a gap. I expected most to be needless. But 128 were a crash of the pair's own source or destination
switch, before an answer of `no_fault` or of a fault that was over. The crash takes the only count of what that switch sent or delivered in one or two seconds.

| Option | Outcome |
|---|---|
| Settle the second from the other switches' counts | Impossible. A drop at the restarted switch itself shows nowhere else |
| Call a gap harmless if the seconds on both sides are clean | Rejected. It is a guess, and a restart is when a switch is likeliest to lose packets |
| Give the cause of a fault that is over without later counts | Rejected. A later silent loss would be the latest spell, and the verdict would differ |
| Have a restarted device hand over counters that outlived its agent | Not built. It needs a way to close a gap in counts, and hardware that keeps them |

So about 2% of the generated answers stay incomplete, and 3% of those with no delay, which is more than the goals allow. What was needless has gone:

- A gap in the second after the window. The 300 ms that a mark waits for late packets had been applied to recorded gaps too, so a later restart could spoil an answer that had been complete.
- The destination's counts, in seconds when the source sent nothing.
- A gap early in a silent loss, once later seconds show the loss by themselves.
- A dead switch that came back. Its silence was excused while it lasted, and turned into a gap that was not.
