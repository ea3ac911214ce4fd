# Which Java types a release promises

The agent's jar brings the model and the client with it. All of their public classes were in reach of a controller, and the Javadoc showed the cluster
folder's administrative methods, the transport and a histogram from another library. After a release none of that could have changed.

| Option | Why not, or why |
|---|---|
| Make the rest package-private | The simulator, the adapters and the recorder's tests use it from other modules |
| Java modules, with qualified exports | Not tried. A controller on the class path ignores them |
| Name the promised types, and pin their members in a test | Chosen |

The Javadoc is the promise, and `promised-api.txt` lists its members. No promised member mentions a type outside it. Only one
addition was needed for that: `Agent.connect` takes a path.

The cost is that nothing stops a controller from calling a hidden method. The agent stays one flat package for the same
reason: splitting it would make its package-private classes public.

## What only tests and the simulator use

As of f3c83a8.

| Call | Gives |
|---|---|
| `Agent.into(history, startTime)` | Virtual time into a `MemoryHistory`, with no threads or sockets. `flush` before reading |
| `Agent.polled(transport, placement, options)` | No threads: all work is done in `poll()` |
| `Agent.start(transport, placement, options)` | The usual threads over any `Transport` |
| `device.holdBack(true)` | A device that records but sends nothing, marks included |
| `agent.takeAckMicros()` | The waits for acknowledgement |
| `AgentOptions.ticker`, `seed` | Another monotonic clock, and repeatable jitter |
