# W1000: undoing a deploy takes too much along (also W1002 to W1005)

**Found by** a model testing the fixes of W780 to W783, which caused all five. 1c5b57d answers each rightly. **Open.**

**How they show.** Complete answers confirm a harmless deploy (W1000, W1002), or clear or omit a buggy one (W1003 to W1005). Each needs two or more deploys that touch one relation. Their scripts are in checks/known-bugs.

**Cause.** [An undo takes later deploys along](../decisions/undoing-a-deploy.md). `Releases.takesOverFrom` counts any edit of a rule for a relation as the heir of a removed one, and nothing asks whether the later deploys alone were the cure.

**Tried.** Three rules together: only an *added* rule takes over; a deploy is no cause if undoing just those that it takes along ends the loss; and an heir is named only if the cure needs it.
The scripts of these five and of W780 to W783 then passed. But `HarmlessDeploysTest` failed on 39 of 1,000 seeds, where none had, and so did a new test of W1000. So it was not kept.
The rules were not tried one by one, which is the next step. The change is experiments/undoing-a-deploy/only-added-rules-take-over.diff.

**Why the first fix stays.** Without it, 39 of 60 histories with only harmless deploys were answered wrongly, and those are commoner than two bugs in one relation.
