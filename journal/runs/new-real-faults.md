# Twenty new faults on real programs

The adapters were fixed against known cases, so passing those says little. These twenty faults, ten on FRR 8.4 and ten on
Open vSwitch 3.1, were written apart from the fixes, from the manual and the existing cases. Each true cause was written down before its first run. The
expectations and grades are model-labelled. The aim was that none gets a complete, wrong answer. **Three did.**

They are cases 51 to 70 in [real/cases](../../cli/src/test/resources/real/cases). Each ran with probes and without, and every answer to
`why 11 22` until 7 s after the fault was compared with 16 pings.

```sh
./mvnw -Dquick -pl cli -am test -Dtest=RealCasesTest -Dreal.cases='^(5[1-9]|6|70)'   # and with -Dreal.probes=false
```

The commit tested was ac3886e. With probes, only 53, 59, 62, 65, 66, 68 and 70 ran there, and the rest on 7437386, a little earlier.

| | Right | Incomplete | Loss seen, `unexplained` | Complete and wrong |
|---|--:|--:|--:|--:|
| With probes | 8 | 9 | 1 | 2 |
| Without | 7 | 11 | 0 | 2 |

| Case | Fault | True cause | Pings lost | With probes | Without |
|--:|---|---|--:|---|---|
| 51 | A prefix-list loses `le 32`, beside a new description | That line | 16 | Right | Right |
| 52 | `local-as` repeats another leaf's AS | That line | 16 | Incomplete | Incomplete |
| 53 | One spine is drained, then the other's link fails | Both, jointly | 16 | **Wrong**, then both named | **Wrong** |
| 54 | `redistribute static` leaks an old blackhole | Both lines | 8 | Right | Right |
| 55 | A harmless community deny, then a bad AS-path filter | The filter | 16 | Incomplete | Incomplete |
| 56 | A blackhole is mended by hand, then the gateway's address moves | The address | 16 | `unexplained` | **Wrong** |
| 57 | Both spines deny; one repair is misordered, one only saved | Both denies | 16 | Incomplete | Incomplete |
| 58 | A `summary-only` aggregate meets a filter for /24s | The aggregates | 16 | Incomplete | Incomplete |
| 59 | A firewall's ban list takes in two servers | The ban, in no file | 2 | **Wrong** | Incomplete |
| 60 | A graceful drain, a renumbered filter, a floating blackhole | No fault | 0 | Right | Incomplete |
| 61 | A last-resort drop has no priority, beside a harmless flow | The drop | 16 | Right | Right |
| 62 | A pasted line overwrites a flow | That line | 9 | Right | Right |
| 63 | A harmless group edit is applied with `del-groups` | The command | 16 | Incomplete | Incomplete |
| 64 | A `hard_timeout` is left in | That edit | 16 | Incomplete | Incomplete |
| 65 | Failover buckets watch the wrong ports, then a link fails | Both, jointly | 16 | Right | Right |
| 66 | A port comes back with another number | That port | 9 | Right, as `link_down` | The same |
| 67 | An anti-spoofing filter is half repaired | Its drop | 8 | Right | Right |
| 68 | Telnet is blocked on purpose, and a port is left `no-receive` | The port | 9 | Incomplete | Incomplete |
| 69 | A harmless edit, then a change of fail mode empties the tables | The command | 16 | Incomplete | Incomplete |
| 70 | A VLAN tag is never popped, beside a harmless `dec_ttl` | The push | 9 | Incomplete | Incomplete |

## The wrong answers

- **53, in three runs of three.** The drain loses no ping. But the spine's withdrawal was recorded 44 µs before the leaf's, and that
  counted as a spell: `cause`, complete, confirmed, and over "after 0 s". Just after the link fails the window is pulled back to before it, so this
  is the answer while every ping dies. Seconds later both causes are named.
- **56, without probes.** The answer is the mended blackhole, complete, and "it is over". That is true of the earlier spell, and it lists what was not seen.
  But every ping is dying, and "over" rests on the tables alone, which would not do for a `no_fault`.
- **59, with probes.** "Nothing stops packets", complete. No probe has an address in the banned range. The manual states this limit, and the
  answer's traffic line says that other hosts are judged by the tables.

All three ran again on fa9dbb9. 56 and 59 were wrong as before. 53 was right with probes, in a run that showed no such spell, and wrong
without, so it depends on timing. All three were mended later, 59 by [a new rule](../decisions/selective-faults.md).

## Weak, but not wrong

- 56 with probes says that no recorded change accounts for the loss, and does not list the address that was edited on the source leaf as it began.
- 52 names no line, though the manual has `local-as` among those that the rules know. This line also has `no-prepend replace-as`.
- 57 names one of the two denies with probes, and neither without. A saved repair hides the line that still acts.
- 68 puts the telnet block first, and gives an "observed" loss of 75% where 35% of the probes were lost.

## Mistakes in the cases

- 65 first began from a `select` group with no `watch_port`. Only the link was named, which failed the expectation, but rightly: undoing the edit would still have
  lost half. It now begins from a correct failover group.
- In 62, 66, 68 and 70 the pings never split, though the probes did: like-numbered pairs of hosts all took one path. They now ping one `TARGET`.
- The harness ran `export` with no `--device`, so its history file held a usage message, and case 24's check for secrets searched that. It passes on the real history.
