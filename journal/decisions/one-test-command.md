# CI runs the README's test command

CI ran three Maven builds side by side, none of which was `./mvnw verify`. A failure in one module also hid the tests of those that use it:
three failures of the simulator's tests were first seen when the whole build was run with failures ignored.

| Option | On 12 cores | Why not |
|---|---|---|
| Three builds, and several steps at once | Not measured; 592 s on 32 cores, cut short by failures | Real nodes take a starved peer for a dead one, and the README's command is never run |
| `verify`, and then the other steps in turn | 20 minutes, and about 7 more | Too near the limit of 25 |
| **`verify`, with the other steps in turn beside it** | As long as `verify` | Chosen |

`verify` starts no cluster in its first minutes, which is when most of the other steps run. They use a copy of the checkout, since `verify` replaces the jars.
On fewer than 8 cores everything runs in turn.
