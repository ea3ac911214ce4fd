# Keeping stored data readable

**Problem.** From the first release on, what is stored must open in every later one. A reading of each stored thing found these:

| Stored | What a later release would have met |
|---|---|
| Saved evidence | It held only the reads that one diagnosis made, keyed by their text. Any change to the reads turned a saved answer into "unreachable" |
| `cluster.json`, `map.json` | A new field was reported as bad JSON before the version was looked at. `map.json` had no version |
| A spool | A file of another version was passed over in silence |
| A data folder | `FORMAT` was checked only if `state/` existed, and was otherwise overwritten |
| A credential | A new claim, which might narrow the others, was ignored |
| The map in a node's reply | A new field would have broken every agent already linked into a user's program |

## Evidence

| Option | Verdict |
|---|---|
| Save whole relations, so that other reads can be served | No bound on size, and a later diagnosis may still need another device |
| Promise never to change the reads | They are where questions are made faster |
| Save the answer too, and show it when a read is missing | Chosen. The output says that it was not repeated |

## The fixture

It is three killed nodes, not one store, so that the Ratis log and the disks' generations are in it. Ports and keys are made anew by the test,
which runs the nodes ten years ahead. A reply may gain fields, but none of the saved ones may change. Within a quarter of an hour it caught its
first break: answers had gained a list that saved evidence lacked.

## What the libraries' sources showed

| We assumed | In fact | Now |
|---|---|---|
| Armeria closes dead connections after its idle timeout | Not while a call is open, and agents' calls never end. It sends no pings unless asked | A ping every 10 s, and a limit on connections |
| A disk that keeps its note has kept its votes | Recovery skips a damaged frame and replays the notes after it. A deleted journal file went unnoticed | Either makes the node catch up as with an empty disk |
