# Accuracy of filters and lists, and with records withheld

These go with [the main results](../../docs/accuracy.md#results). Each says which commit it measured.

## Random filters

| Run | Answers | Wrong | Incomplete |
|---|--:|--:|--:|
| `why` about 3,000 random edits of filters | 3,000 | 3 | 4.0% |
| `losses` about them | 3,000 | 1 | 0 |
| `impact` of those edits | 6,791 | 0 | 18.1% |

The commit was f18c7ab9, and the command `./mvnw -pl diagnosis -am test -Dtest='RandomFiltersTest#soAreThoseOfOtherSeeds' -Dfirst=27050000 -Dhistories=3000`.
`sim generate` holds an observed share to the simulator's own count of the packets sent and lost.

On the seeds of `checks/seeds/compare.py`, which later fixes were checked against and so are not unused, commit a355d7dc had no wrong and 643 incomplete answers of 9,600 about incidents,
and none wrong about filters. Release 1c5b57d had 11, 714 and 11.

## Lists of pairs

    ./fabricwise sim generate --lists --count 200 --seed 73500000

For each incident this checks `losses`, and the `impact` of every change and decoy, against the truth of every rack pair.
It takes about 11 minutes of CPU. The figures are from unused seeds, run once on a draft of commit 22d5a76.

Of 200 incidents, 193 had exact and complete lists, and 6 exact but incomplete ones. One was wrong, and is incomplete since.

`incidents` must have a row for each broken pair's causes in `why`, name every change that the truth needs, and count no pair that its causes cannot have hit.
`check` is asked just before each edit of the config, and must count the pairs that then lose or gain. It is not asked about comments, or after an undeclared bug.

A pair belongs in `losses` if it has a spell, whether or not it sends. It belongs in a change's `impact` if the change is
a cause at the end of a spell, if making it alone began an outage, or if undoing it alone would have ended some earlier part of one. An entry may go either
way in the two cases above; for a change that is only in some of the smallest sets, only earlier in the spell, or a trigger only by its undoing or together with another; where no three undos
end the loss; and for silent loss of under 2 s or 200 packets. That left 469 entries open, in 48 incidents.

## With records withheld

One to three devices lose records, mostly devices that the true answer rests on. The answer must be
true, or incomplete and name a withheld device. The only others that it may name are dead switches.

    ./mvnw -Dquick -pl simulator -am test -Dtest=WithheldRecordsTest \
        -Dwithheld.seed=73600000 -Dwithheld.count=150

These are from 149 incidents, on a draft of commit 22d5a76.

| Withheld | True | Incomplete, rightly named | Neither |
|---|---|---|---|
| Everything: unreachable | 14 | 284 | 0 |
| Everything: never arrived | 23 | 274 | 1 |
| The ends of all streams | 81 | 215 | 2 |
| The end of the counts | 279 | 19 | 0 |
| State, in a gap that stays open | 45 | 253 | 0 |
| Two seconds of counts | 283 | 15 | 0 |
| What a crashed agent held (one device) | 134 | 14 | 1 |

The first three of those four are incomplete, and name another device. The last had a wrong `began`, which is fixed.

A window that is pulled back to within about 2 s of the end of silent loss may not show that it is over.

## In any order

`DeliveryOrderTest` sends one history to a new cluster of three processes, in batches of random size,
with devices interleaved, entries repeated and each frame to any node. It then asks eight questions of
every node. In 8 orders, all 192 answers had the loss, causes and vertices, in order, of the same
history in memory.

    ./mvnw -Dquick -pl cli -am test -Dtest=DeliveryOrderTest -Dorders=8

## In the tests

Every build diagnoses one incident of each kind, and the rare ones in `HardSeedsTest` and `HardMomentsTest`. `OracleTest` holds the oracle to the definitions, and
`JudgeTest` spoils a right answer field by field. The truth of [scenarios/tricky](../../scenarios/tricky) is model-labelled, and not from reruns.
