# Caps that said nothing

**Found by** a model reviewing release 0.1.0.

**How it showed.** Five changes that blocked one path gave `unexplained`. `loss.headers` was cut at 8. A declared rule that did not parse
was dropped.

**Cause.** The search allowed three undos without a visible effect, and then gave up in silence. `context.untried` was cut at five, and only
an app's last three deploys were audited.

**Fix.** Those four caps are gone. Past three idle undos the search goes depth first, and at its limit it says `too_large` and keeps its
best guess. A rule that does not parse keeps an answer unconfirmed, and one with no cause incomplete.

**Tests.** `CauseSearchTest.anyNumberOfLinesMayBlockOnePath`, with twelve; `SpellsTest`, for the headers; `DeployCausesTest.aRuleThatDoesNotParseKeepsAnAnswerUnconfirmed`.

**Cost.** A search that finds nothing runs longer, up to its limit of 200 sets.
