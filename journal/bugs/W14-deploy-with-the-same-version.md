# A deploy that kept its version string was invisible

**Found by** a model reviewing release 0.1.0.

**How it showed.** A rule changed under the same version, and the outage was `unexplained`, or put down to an earlier deploy.

**Cause.** `App` took any repeated version for a restart.

**Fix.** Every deploy record is a deploy, unless it comes with a restart and the declared rules show that nothing changed. A rule that gets
a second text with no deploy record is a deploy too. Only a return from another version counts as a rollback.

**Tests.** `DeployCausesTest`: the first four.

**Cost.** A repeated deploy record in one incarnation can appear in `context.untried`. No change of format.
