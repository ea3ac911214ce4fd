# Routing 6,000 switches with rules

## The problem

Tallgrass has 5,376 racks and 6,000 switches, so 32 million computed routes. A textbook distance rule
keeps a tuple for each switch and rack, and is recursive. Diagnosis must also evaluate these rules
backwards from one switch and one prefix, within a question's time.

## What was built

Reachability is kept for each class (a pod, or a ToR that lacks a link) and each agg, spine or core.
There is one relation for each tier and direction, so nothing recurses, and "shortest" becomes a negation:
an agg uses the cores only if it is not `agg_near`. Routes and members are outputs, which the engine does
not store. The per-switch design was not built, so there are no figures for it.

Against a sink that only counts, the load is 41.8 million switch records in 35 to 37 s, and 304 to 314 MiB
stay live. With `per_pod` routes, four zones and less padding it is 8.6 million in 9 s.

The price of classes is paid when a ToR's uplink fails: its rack changes class on every switch, 37,020
records in 91 ms. Routing first waited for half of `converge_ms` (100 ms on Tallgrass), which left no
margin. It now waits for a quarter.

## Choices

- **Convergence is a tuple.** Feeding the event late would leave a time in which the recorded state
  contradicts the declared rules, which is how diagnosis recognises an undeclared bug. A `link_settling`
  tuple from the clock keeps the rules true. Its deletion was at first the trigger of the reroute, but
  diagnosis tells a transient by following triggers back to the failure. The event is now the trigger.
- **Bugs change small rules.** The first plan put `omits_route` into the fan-out rule itself. A new text
  there makes the engine enumerate all 32 million routes again. A faulty rule that derives `override` takes
  15 ms, and works the same in any app.
- **In-use changes join through `plan`.** A tag must not be a premise that a route needs, or removing a tag
  line would withdraw routes, and could pass for a cause. `plan` holds a tag, or 0, for each rack and band.
- **Sending in parallel while the rules compute** took the load from 37.0 and 35.7 s to 34.8 s, which is
  within the noise. Against this sink the engine's one thread is the limit. It stays because real switches
  cost more than the sink; that gain is not measured.

## Make before break

A test walks every branch of six pairs after each single table change, through drains and shutdowns on 60
random fabrics.

| Order of a step's changes | Fabrics with a passing loss or loop |
|---|---|
| As the engine reports them | 60 |
| By tier: build from the destination, take down from the source | 14 |
| The same, and a spine points up only while no core sends down to it | 0 |

The last order also passes on 600 fabrics, as does the comparison of every next hop with a direct search.

## Wrong guesses

- The random fabrics were less random than they looked. `java.util.Random` gives `true` first for every
  small seed, so all of them had zones. It showed when breaking the code that only zones need failed 36 of
  60 fabrics. They now come from `SplittableRandom`.
- A tenant ACL's port is in its key, so "rewriting" it made two changes where one was counted, and bursts
  overshot. ACL edits now count as a removal and an install.
