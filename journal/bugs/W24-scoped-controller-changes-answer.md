# A controller that may write only to itself changed an answer about a switch

**Found by** a model reviewing release 0.1.0.

**How it showed.** It declared a rule about a switch on which it had never fired, and an innocent line was confirmed.

**Cause.** Replay believed every declared rule. Diagnosis does not know credentials, and a rule is only a claim.

**Fix.** A switch's own records are the evidence. If a deciding replay lets an app write to a switch that has never held an entry of that
app, its version is listed in `context.untried`, and the answer is not confirmed.

**Tests.** `DeployCausesTest.aRuleAboutASwitchThatHasNeverListenedToItsAppConfirmsNothing`.

**Cost.** An honest app's first entry on a switch is not confirmed either. The check may read that switch's tables.

Ignoring such rules was not chosen: an honest app whose only entry was always blocked leaves the same records.
