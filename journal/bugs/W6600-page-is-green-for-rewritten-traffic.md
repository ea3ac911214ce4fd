# W6600: the page was green when every packet was sent elsewhere

**Found by** a model testing the answers of `why` on one healthy node.

**How it showed.** A rewrite took all of a pair's packets to another rack. The command said REWRITTEN, and the page "No fault".

**Cause.** The page has its own copy of the headline, which did not know the case.

**Fix.** It says REWRITTEN too, and is not green. The two copies remain.

**Test.** "nor do packets that are all rewritten", in the page's `faithful.spec.ts`.
