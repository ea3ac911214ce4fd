# What the rule language refuses, and why

Three evaluators run the same rules: the engine forwards from changes, replay backwards from one switch
and one destination, and the pipeline for each packet. If they disagree, replay blames an app for a bug that
it does not have. So they share one compiler (`rules.plan`), and the language refuses whatever would make a
result depend on the order of evaluation. These choices came from reasoning, not measurement.

| Question | Chosen | Rejected |
|---|---|---|
| Two derivations give one key different values | The least row wins | The latest wins, as with NDlog's primary keys: replay could not reproduce it from the state alone |
| Recursion through a value field | Refused | Keeping the least value inside the fixpoint: it has no single result unless every rule is monotone, and a tuple could cite a loser that was never recorded. Shortest paths take a recursive relation and a `min` above it |
| An atom at a location that nothing determines | Refused | Allowed: replay would have to ask all 6,000 switches |
| "No best match" | `not atom where (...)` | An `else` on `best`: one more form, and of no use in state rules |
| A function with no value | The rule does not fire | An error: whether it arose would depend on the join order |
| Aggregates | Over distinct values | Over firings: the result would depend on which variables a body happens to name |
| Which witness | It stays while it holds; otherwise the first in a fixed order | Always the first: each new, lesser witness would write a record and change nothing |

A computed argument compiles to a slot of its own and an equation. That one step lets any atom, or the
head, be matched first, which is what both the engine's triggers and replay's backward plans need.
