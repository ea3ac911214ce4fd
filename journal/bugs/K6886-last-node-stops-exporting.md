# K6886: the manual said that the last node still exports

**Found by** a model comparing the manual's pages.

**How it showed.** With two of three nodes down, `export` failed after 30 s.

**No fix is possible beside [K21](K21-cut-off-node-serves-the-revoked.md).** A node cannot tell dead peers from a cut behind which its caller has been revoked. [Exempting exports](../decisions/access-without-a-quorum.md) would show every record to that caller for as long as the cut lasts.

The page was wrong, and now says how long the last node exports, and that starting another node, even an empty one, renews that.
