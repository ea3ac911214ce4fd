# C3600: a sound cluster could fail the simulator's `durable`

**Found by** one run of oncall.yaml at half load, with no fault, on an overloaded machine. [Its text was lost](../runs/oncall-0b8f9ed.md), so which way it took is not known. This entry comes from reading the checker and the read path.

| The checker said `durable` when | Can a sound cluster do that? | Now |
|---|---|---|
| A node did not answer `nodes` after the run | Yes, if it is busy or slow | Asked again |
| `explain` failed, or was refused as busy after the run | Yes | Asked again |
| `explain` lacked the record, and called its device `unreachable` | Yes. `Gather` waits 5 s for the replicas, and for one to check with its peers | Asked again |
| `explain` lacked it for any other reason, or showed other content | No. `WantById` gives another reason only from a replica that has checked with its peers | Fails at once, as `MISSING` |
| `status` failed | Yes | Asked again |
| `status` counted 0, or did not list the device and was not complete | Yes. An unreachable device has the count 0 | Asked again |
| `status` counted too few, through a mark from before the check | **Yes, with no failure at all.** It takes a replica whose mark is up to 1.5 s old, and an older one if the peers are slow. The check follows the agents' flush at once | Asked again |
| `status` counted too few through a later mark, or left the device out of a complete list | No | Fails at once, as `MISSING` |

The count with an old mark is the likeliest: a simulator that is behind goes on writing until the flush, and the third replica is then behind too.
`status` states that mark beside the count, so it does not call the record absent.

**Fix.** `ReadBack` sorts each reply into shown, denied and unknown. Only an unknown one is asked again, for 30 s, and then fails the run as `could not be read`, with the last reply and the number of tries.
A record must still be shown by every node, and no later reply makes up for a denial. `fresh` has a deadline, so it is not asked again.

**Not chosen.** To ask again after any reply. A node that denied a record for a second would pass.

**Tests.** `PromisesTest`, with a server that gives these replies in turn. No read that denies an acknowledged record was found.

## An attempt to repeat it

Three real nodes ran for four minutes on five overloaded cores. One after another was paused for 0.1 to 6 s, and one was restarted. Eight writers recorded 1,755 changes. After each acknowledgement all three nodes were asked at once, by `explain` or `status`.

| Reply | Count |
|---|--:|
| It showed the record | 4,556 |
| The request failed | 708 |
| An incomplete `status` lacked the device | 1 |
| A count was short, through an older mark | 0 |
| **It denied the record, or showed other content** | **0** |

So a failed request, which the checker then took for a violation, is easy to come by, and the short count that seemed likeliest did not occur. The attempt had JSON writers and a small load, where the first run had agents and half of oncall.yaml. It found no loss, and cannot prove that there was none.
