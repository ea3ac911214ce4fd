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

## The exact rules

As of f3c83a8.

| In `truth` | The answer must |
|---|---|
| `verdict`, `symptom`, `relation` | Say the same |
| `causes`, `context` | Name every one of `causes`, and nothing outside the two lists |
| `where` | For `unexplained`, place the loss at these switches at least |
| `loss` | Give that share, within 0.02, and not call a partial loss total. Or give exactly what the pair's own packets lost since the window's start or a step of the causes, if that is within three standard deviations for the packets that were counted |
| `ended` | Say that the loss is over. With a `loss` and no `ended`, it must not |
| `require_incomplete` | Be incomplete, and name these devices |
| `allow_incomplete` | Be the truth, or incomplete with one of these devices named |
| `allow_refusal`, `allow_expired`, `allow_began_unknown` | Be the truth, or say so |

`began` and `unrecorded_cause` are notes. For a loss that has ended, `loss` is its share just before the repair first took effect.
If the run makes a change so late that it crosses an edge of the window, the answer is scored by when it was made.
Counts cannot say when in a second a packet vanished. So `no_fault` is `excused`, and not right, for an `unexplained` truth if the stated window leaves out just the second that
`about` cuts, and holds under a second and under 200 packets of the silent loss.

| Grade | Meaning |
|---|---|
| `right` | The truth, or what the question allows |
| `excused` | An incomplete answer to a load question that names a device which the pair needs, and which could not report. Also a refusal or an incomplete answer during a `beyond_promise` fault |
| `wrong` | Complete, and not the truth. That includes a caused loss that begins or ends more than 0.5 s, or 5 s in a live run, from any change's way to the switches, outside a gap |
| `incomplete` | Incomplete with no excuse. Whatever excuses or allows it, it may name no further device that could report, and may blame only the incident's changes or an `entry` |
| `failed` | An error |

A pair needs the switches on its healthy paths, and the controllers only if it has a fault. A device could not report if
its agent was cut off, crashed, full or giving way at the time of the question or in the 5 s before, or lost data inside the window.

A run also fails on any wrong answer, and when its traffic, changes or incidents are ever more than 2 s behind
their schedule. The report says whether the simulator or the recorders were too slow, and which missed answers concern a step that was late.

| Promise | Check |
|---|---|
| `durable` | Acknowledged records, sampled twice a second, are read back during the run, and from every node after it. Every device's count of records is compared too. One reply that denies a record fails the run, as `MISSING`. A failed request, an `unreachable` device or a count with an older mark is asked about again, and fails it after 30 s, as `could not be read` |
| `closed` | Each answer shows every record that it cites, or names that record's device as missing |
| `fresh` | Each sample is readable 5 s after its acknowledgement, and `status` calls every device that is behind lagging |
| `no_silent_loss` | Sampled packets can be listed afterwards unless the list is incomplete, and whatever an agent dropped has a gap |
| `deterministic` | The scripted questions and a sample of the rest give the same verdict, causes and vertices on every node |
| `right_answers` | Every question is scored right or excused |

### Virtual time

`VirtualRun` plays a scenario into memory, with no sockets and no waiting, and scores the answers of any
function. Faults of agents are made; there are no recorders to break.

```java
List<Asked> asked = new VirtualRun(ScenarioReader.read(file)).play(new Diagnoser()::why);
```

`VirtualRun.withoutStatements` leaves out the [statements of what was sent and applied](simulated-delays.md#what-was-sent-and-applied). To try a file in virtual time:

    ./mvnw -Dquick -pl simulator -am test -Dtest='VirtualRunTest#every*' -Dscenario=/path/to/my.yaml
