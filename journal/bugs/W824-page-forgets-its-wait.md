# W824: after a paused node, the page's window lay after the question

**Found by** a model using the page in Chromium.

**How it showed.** With the page's own node paused, Changes for `10s` listed ten seconds that began after the question was asked.

**Cause.** The page asks the next node after 20 s, and did not tell it so in `fabricwise-held-ms`. It also took the first reply, even one marked `fabricwise-cut-off`. The nodes let other origins use neither header.

**Fix.** The page does as the commands do. Nodes allow the first header and expose the second.

**Tests.** faithful.spec.ts, "the next node learns how long a question has waited" and "a cut-off node's reply is shown only if no other node answers". Both failed before.
The first stalls `fetch` itself, since a test route would have switched off the browser's check of what other origins allow.

**Cost.** During a rolling upgrade, a page from an upgraded node cannot fall back to an older one, which does not allow the header.
