# Replaying an app that declares no rules

## The problem

Replay undid such an app's output by going back to the previous version of each key. That had only met
hand-built histories. The example controller reacts to links, and 4 of its first 29 diagnosis tests failed.
One answer was wrong: a line was removed, a link on one of its old paths failed later, and both were named.
The undo had brought back an ECMP member whose link was now down. Nothing had removed that member, because
it was already gone.

## What was tried

Measured on the first 500 seeds of `RandomIncidentsTest`: one fault among up to eight harmless changes.

| Replay | Wrong | Unexplained |
|---|---|---|
| Go back one version, unless one of its inputs has gone since; see through a flap to the deploy | 6 | 13 |
| Also bring back a removed tuple whose inputs hold again (`Reissue`), and compare a tuple that returns with the one that left | 1 | 2 |
| Also leave out of a set any failure that was already repaired | 0 | Not counted apart |

The last is what ships. On seeds 0 to 2,999 it is right 2,983 times, wrong never, and unexplained 17 times.
These all come from one controller, whose citations were written by the same author as the fix.

I guessed that the first row would be enough, since it passed every hand-written story. The random test
showed the mirror image: a link that was down at the fault and came back later. The app would have restored
its entries, and no record says so.

## Not chosen

- **Crediting a deploy with anything that failed to come back under it.** It would have mended the last wrong
  answer, but blames an innocent deploy whenever the app has an uncited reason to leave an entry out.
- **Blaming the latest deploy when several came while a key was empty.** That would answer the 17, and be wrong
  whenever the earlier one had the bug.
- **Diagnosing at the start of the spell**, where going back one version is exact. It cannot see a second fault
  that came later. Not built, so not measured.

## Still missed

A removed permit is not named if a later version renumbered the deny above it. A route that a restarted
controller leaves out is unexplained when the switch's device restarted with it. `DiagnosisTest` pins both.

## Where it leaves an answer incomplete

As of f3c83a8.

With citations alone, replay cannot make an entry that the app never made, and does not know what had to be absent.
The answer names its best guess, is incomplete, and lists the app as `unrecorded` when:

- a link fails under entries that another fault has already taken away;
- while a tuple was away, a line or tuple came that names the same switches or prefixes and that nothing cites, or one of its inputs changed;
- undoing the change that began the loss is not enough, and no deny or discard shows why;
- a tuple was set off by a change that stays, and the undo only alters one of its inputs, such as a count;
- a version that came while a tuple was away has made something else of the same inputs;
- a cause is an older member of a list or count;
- a later version rewrote the deny above a removed permit;
- the app, a repository or a monitor made over 10,000 records since the fault.

A fault that was undone and made again while its switch was unheard also leaves the answer incomplete, with that switch as `gap`.
