# W1500: a harmless deny after a repaired outage was the confirmed cause

**Found by** a model testing the fixes of answers against 8d13d32. [K56](K56-port-whose-clients-gave-up-is-unused.md)'s fix caused it.

**How it showed.** A blackhole lasted 70 s. Ten seconds later a line shut telnet, and never dropped a packet. It was named, complete and confirmed, as going on.
It took an outage whose dropped packets were not all read: over 200,000, expired, or never recorded.

**Cause.** Port 23 was judged by all its outages, the blackhole's included, whose drops may have been to any port. So the port was in doubt, and its deny a fault.
`Choice` then judged the deny's own outage, found it silent, and lost the doubt.

**Fix.**
- Where the counts leave a class in doubt, its routine entries are judged by what they dropped themselves. A wider fault's drops count no more against them than earlier deliveries do.
- If that leaves the doubt, since the entry once shared a counter with a deny in use, `Choice` keeps it, and the answer is incomplete.
- A filter that came while its switch discarded everything is routine if it spares something by the end of that stretch. The new test found this.

**Test.** `IdleDenyBesideFaultsTest`: all five cases of this bug failed before. The finder's script passes.

**Cost.** One more look at counts that are already read. Clients may give up during a wider fault, before a deny of their port takes a packet. Only the recorded packets then show the port in use.
Without them the answer names the wider fault and lists the deny as unused, as 1c5b57d does.

**What failed.** Judging by the silence since the deny first shut the port. The second of the change holds the wider fault's drops too, so the doubt stayed in two of five cases.

**Not chosen.** Keeping the doubt in every case. Any filter that is added during or after a busy outage would make its answer incomplete.
