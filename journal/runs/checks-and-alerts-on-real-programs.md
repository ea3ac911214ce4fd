# Checks and alerts on real programs

A model that wrote none of the fixes tried them at 0b8f9edc, with FRR 8.4.4, Open vSwitch and Debian's Alertmanager. It had three cores, and the JVMs ran with small heaps and `-XX:TieredStopAtLevel=1`.

## The finders' scripts

| Script | Result |
|---|---|
| W9030, forms of a diff | 13 of 13 right |
| N9031, IPv6 traces | 0 of 24 name the wrong spine |
| N9033, three webhooks and Alertmanager | Passes. Its progress lines were given `after_seq` |
| N9008, N9036 | Both pass |

## More patches, on `lab frr --seed 13`

Of 48 patches, five passed wrongly. Two put a command of the top level inside `router bgp` ([W2400](../bugs/W2400-check-passed-a-route-inside-router-bgp.md), fixed, and not tried on the lab again). Three add a stray `exit` ([W2401](../bugs/W2401-check-passes-a-stray-exit.md), open).

These were right: comments only, a whole file turned to CRLF, three hunks, an appended route-map (unused, and one that denies), `-U0`, `--no-prefix`, series from `format-patch`, and one or both spines shut. Four kinds of empty JSON Lines exit 2.

These are safe, but needless:

- `git log -p -2` and `git show A B` are refused with "Hunk header 3:4 does not match body line count of 4:5". The blank line between commits seems to be counted into the hunk.
- `git diff --stat -p` is refused.
- An added `description` is incomplete. So is an appended `no network`, unless the diff has the whole file.

## `incidents`

**On the lab's six routers, three lists in a row took 41.1, 41.5 and 42.8 s, and each ended as `too_large`.** The lab's own list ended so too, and two later ones were stopped after 12 s. Each of the three named the rollout's four open incidents and the repaired one. Two also had an ended row that no change explains. A `check` took 1 to 3 s alone, and some took over 10 s beside a list.

Two thread dumps show the list in `CauseSearch`, replaying rules. One reached it from `Transients.wasRerouted`. The cores were overloaded while the lab was recorded, which left gaps in two kernels' records. During the lists, only the lab and some `check` commands ran. It was not timed with the default JVM options.

**A new cluster's list is incomplete.** Two switches of `example/records.jsonl` were fed live, one just after the other, with no counts. Every list looked at said `tor-2: unrecorded`, with or without a fault, while `why` was complete. The list's window begins before tor-2's first record, so this probably lasts for 15 minutes. That is longer than `FabricwiseIncidentsUnknown` waits.

## `watch` with two Alertmanagers

All ten expectations held. With one down or frozen, the other had each alert or end within 2.1 s. One that came up late had the alert in 4.6 s, and one that restarted empty had both in 19.8 s. A repair while `watch` was dead reached both after its restart, and so did the same fault's return.

Its messages name only the host, as in "cannot reach 127.0.0.1", so two instances on one host cannot be told apart.

## Ordinary faults, ported to listings

Of the 27, 12 ran to their end, and passed: G01, G02, G03, G04, G05, G06, G07, G17, G21, G22, G23, G26. G03's first run did not set up ("nothing is recorded"), while the lab and two other scripts shared its cores. G17's first was stopped for that reason. The other 15 were stopped for lack of time, or not started.

The ported scripts leave children of `send-routes.sh` running, since their clean-up kills only the parent.

## Not run

N9032's rules in Prometheus, N9034, W414 on a large fabric, and any script's `--control`.
