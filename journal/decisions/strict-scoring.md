# Scoring a run by what really happened

## The problem

The scorer passed answers that it should have failed.

| Lenience | Effect |
|---|---|
| One overloaded second excused any missing device, for any window that began before it | With default windows, every later question |
| An excused answer counted as right | A run of incomplete answers reported them all as right |
| Only "partial" against "total" was checked | 0.94 passed for 1, and 0.5 for 0.25 |
| Truth followed the planned times | A late change made a right answer wrong, and the reverse |
| The asking process hedged at 40 ms | The waits were not those of the shipped client, which waits 300 |

## The truth of a window

A question with no window gets its window from the recorder, so its truth cannot be drawn with the schedule.

| Option | Why not, or why |
|---|---|
| Keep the questions clear of each change by the longest possible delay | That leaves out the moments that matter, and a default window cannot be kept clear |
| Walk the simulator's tables at each moment, as the generator does | It needs a history of 42 million entries, and reruns for the causes |
| Note for each step when it began and when its last switch had it | Chosen. It costs two stamps a step, and leaves doubt only between them |

Between the two stamps, both "no fault" and the true cause pass. The generator judges those moments exactly.

The answer chooses the window, so the window is checked too. Otherwise an answer could be right by cutting the fault out of it. It was at
first checked before the causes. On a starved machine, where questions queued for up to 36 s, late windows then filled the report, and would have hidden a wrong cause.

## Shares

A fixed tolerance of 0.02 was the first try. It failed five questions in `scenarios/tricky`, all about one port: 0.286 and 0.275 for 0.25,
0.72 for 0.625, and two on pairs with next to no traffic. No table says how much goes to a port, so that share is a measurement. Flows are
log-normal with a sigma of 1.5, so 190 packets are worth one independent sample, and 7 s at 1,000 packets a second give a standard deviation of 0.07.

Such a share, and that of silent loss, may now be off by three deviations as well. Every other share is held to 0.02. At 1,000 packets a second this
still fails 0.5 for 0.25 and 0.94 for 1, but it cannot tell 0.33 from 0.25. A scenario that wants to must give the pair more traffic.
