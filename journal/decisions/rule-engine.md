# The engine keeps two states and checks keys again

## The problem

The fabric holds 36 million routes, nearly all from one join of 5,376 racks with 6,000 switches. The
engine cannot store them. It must still be right when a route has two derivations, and it must never
report a route as removed and then derived again: on a switch that is a moment of loss, which
diagnosis would then have to explain.

## Options

Only the last was built, so the others have reasons and no figures.

- **Count derivations.** It needs a counter for each output, which is the state we cannot keep, and it
  is wrong under recursion.
- **One tuple at a time, as in pipelined NDlog.** A change that passes through a negation shows its
  intermediate states to the listener.
- **A set of the output keys touched in a commit.** Simple, but the first load is one commit.
- **Flag each row and rule as in the old state, the new, or both.** Either state can then be queried.
  A gained or lost firing is found exactly once, at the first atom that fails in the other state. It
  speaks for its key only if it is that key's first firing in a fixed order, so no set is needed. A
  deploy is the same thing, with the flags on a rule.

Stored relations settle each affected key once, from the final state below them. Recursive ones delete
and derive again, but only rows whose own witness fell, and report the net result.

## What we measured

`EngineBenchmark`, one thread, on a machine that other builds were using (runs differ by about 20%).
Millions of changes a second:

| | 2 rules write routes | 13 rules | 13 rules, sifted once for each key |
|---|--:|--:|--:|
| First load | 5.9 | 1.1 | 5.3 |
| Announce | 4.0 | 0.5 | 5.7 |
| Withdraw | 4.5 | 0.5 | 6.3 |
| New value | 1.3 | 0.2 | 1.1 |
| Deploy of the fan-out rule, in seconds | 25 | 217 | 22 |

## Wrong guesses

- We took the check against other rules to be nearly free, since constants in their heads would rule
  them out. The first benchmark had one such rule, and agreed. The real apps each have rules that can write
  any route. `Rivals` now runs the cheap first steps of each rule once for a key, without its device, and
  remembers up to 32,768 keys for the length of a commit.
- We suspected G1's write barrier, because frames are long-lived arrays. The parallel collector gave the same
  first load, and about 20% on the rest. The profile is flat, with matching at a quarter.
- An index on a computed key, such as `concat("line-", N)`, first took in every row of its table, also those
  that the atom's constants exclude. Leaving them out took a million one-line commits from 21.6 s to 9.3 s.

## How we know that it is right

`EnginePropertyTest` generates the rules as well as the data, and compares every commit with an evaluator
that tries every value for every variable. It also checks that each derivation's cited tuples are current
and derive its head. It found one bug: where two aggregate rules shared a key, a removal could cite a change
that had only touched the losing rule. Four faults put in on purpose (firings found twice, no fallback to an
outranked output, no second derivation in recursion, stale rivals) were each caught within five programs.

## Left undone

A new text of a fan-out rule is evaluated in full, twice. When the two texts differ only by a condition, the
engine could join on that condition alone. An output key with very many derivations can cost their number
squared.

## What a commit reports

As of f3c83a8.

Inserts, deletes and deploys gather until `commit`, which calls the listener for each derived or
underived tuple. The listener returns a handle, which later changes cite. A deploy replaces all of
one owner's rules, and leaves alone those whose text is the same. An engine is for one thread.

- **Only net changes are reported**, once for each key. A new value is one derivation.
- **Causes come before effects.** Stored relations come first, then new outputs in declared order, then
  lost outputs in reverse order.
- **A derivation cites** its trigger, its other positive body tuples, and its rule. An absence is cited
  only when a removal was the trigger. A removal cites what ended it, and its rule.
- **One witness is cited**: the first by owner, rule name and body rows. `count` and `collect` cite one for
  each value. When a stored tuple loses its witness but still holds, it is derived again and its
  dependents are not. An output whose value stays is not reported again, so what it cites may be gone. `explain` of its key then adds the inputs and the rule that hold it now.
- **A commit that may never end fails**, naming the rule: after 1,000,000 recursively derived tuples or 5
  billion rows looked at, or at a text or list longer than 65,536. The engine then
  refuses further use. A deploy cannot change a relation's declaration.

### Forwarding programs

`Pipeline.standard()` is thread-safe. Its `forward` takes one packet through one switch's `Tables`, by member number `hash mod n` in name order.
`explore` takes every member, and splits a header space only where an entry that it consults covers a part of it. It gives up at 1,024 parts, or 4,096 for IPv6.
In a predicted share, addresses and members weigh the same, and a named port or protocol as much as all the others together.

`new Pipeline(program)` runs any other program that keeps to these rules. Diagnosis always uses the standard one.

- A packet starts as the event `packet(src, dst, port)`, and is done at `forward(src, dst, port, next)` or `end(src, dst, port, outcome, next)`. Every event begins with those three fields.
- `relay` is a `forward` that tells the next switch who sent it. `enter(src, dst, port, table)` is raised again as `visit`, with that sender added. `packet` and `visit` may declare a last field `protocol`.
- The rules for one event exclude each other. The first that fires is taken. Only a `pick` at the end of a body offers a choice.
- A header field is tested only in a `where`, as `contains(Column, Field)`, `Column == Port` or `Column == Protocol`.
