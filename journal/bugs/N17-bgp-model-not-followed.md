# Replay believed a model of BGP that the router did not follow

**Found by** a model reading public reports on FRR and Batfish.

**How it showed.** With routes from OSPF or `bgp listen range`, a static blackhole was a complete `unexplained`, and an old removal was confirmed. A
discard on a standby path was confirmed beside the real cause.

**Cause.** The model knew where a router lacked a route, but not where it had one more. And it forgot that a path was a second choice as soon as the
path went, so replay brought it back as an equal.

**Fix.** Such a route is now a `foreign_path`, a base tuple without a source that the rules select. Replay so knows what a static route displaced, and
an answer that needs the path back is incomplete and not confirmed. A second choice stays one until the router is seen to use it beside another.

**Tests.** `BeyondTheRulesTest`.

**Cost.** One more record for each foreign next hop. When such a path goes, an old static route that would have covered for it is still listed beside
it, in an answer that is incomplete and unconfirmed. That is the manual's rule for any fabric: a removal that would have covered the fault on the same switch is a joint cause.

**Other routes that the rules lack.** A later test showed the complete `unexplained` again with iBGP, with `redistribute kernel`, and with a `network` line of another address family: the rules knew
the session, so the route was not taken for foreign. Now any BGP path that cites nothing becomes foreign at the moment when a route of another kind hides it, which is when replay needs it
(`norIsItUnexplainedWhereTheRulesKnowTheSessionsButNotTheRoute`). No list of features is involved.

**Not taken.** Calling every underived BGP route foreign would catch routes that merely arrive before their line, and leave their removals as rivals
to later causes. **The repros** begin by waiting for `no_fault` on a fabric without probes, which is now rightly incomplete (N03), so they no longer
set up. They were run with that one check relaxed to "no loss".
