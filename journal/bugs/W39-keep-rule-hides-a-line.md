# Behind a `keep` rule, a second line was missed

**Found by** a model's checker of random rule programs.

**How it showed.** Two lines each gave a kept tuple its wrong value, and the first was confirmed alone. Or a line that was long deleted was
blamed.

**Cause.** Kept tuples were undone by their citations, and nothing asked what the rule derives without the undone change.

**Fix.** `KeepReplay` runs the rule in the replayed world, and goes back over the changes of its inputs until it fires. It is used for a key
only if the same method reproduces the record, so a late or broken rule still goes by citations. The search follows the keep rule's present
witnesses as well.

**Tests.** `KeepRuleTest`.

**Cost.** One evaluation for each earlier change of a kept key's inputs. Speed was not measured.
