# A router's table comes from its kernel, not from FPM

**The problem.** FPM's reader can stall zebra (K17), and each FPM connection crashes FRR 8.4.4 on an EVPN leaf (C685, 3 runs of 3).

| Option | Result |
|---|---|
| `socat`, which hangs up after 2 s | The state before. Both EVPN leaves crash |
| A relay that holds zebra's side and replays the table | Not built. Its first connection and its own restart still crash zebra, and its pause stalls it |
| Refuse FPM from old releases | Not built. zebra crashes on connecting, before anything can be refused |
| A netlink listener on each router | Not built. It could carry an Internet table, but is a new program, and Linux announces no removal of IPv4 routes when a link goes, so it must list as well |
| The listings that FRR 10 already needed, alone | Chosen. No new program, and FRR takes no part |

With listings alone, `RealFrrTest` named all 10 faults before and after their repair, and passed 3 of its other 4 cases. The fourth waits for a gap when FRR restarts,
and there is none, since the kernel is listed throughout. With unnumbered sessions, all 8 faults that apply were named. Of `RealCasesTest`, 21 cases were run without FPM, and all passed. It was not run on FRR 10, which was not installed.

The script marks its listings as standing alone. Guessing that from the absence of FPM would have restated every existing FRR 10 router twice at each start.
