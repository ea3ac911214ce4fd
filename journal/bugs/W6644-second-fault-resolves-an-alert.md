# W6644: a second fault resolved the first one's alert

**Found by** a model that held the lists to `why`. A second bad line hit a pair that was already broken. `watch` resolved the first alert and fired another, while both lines stood.

**Cause.** An alert had its row's id, which follows from the set of causes. That set varies with the window and with other faults.

**Fix.** `IncidentList.alerts` names an alert by the one cause that set it off. It lasts while any open row has that cause. `watch` and the metrics both use it, and rows are as they were. See [every-spell.md](../decisions/every-spell.md).

Prometheus does not tell a node which alerts fire. Once the first cause's own row had left the window, a complete list would still have resolved it. So the metrics also name every cause of an open row, and the rule holds an alert by that.

**Cost.** An alert with several causes that is open during the upgrade changes its id once.

**Test.** `AnnouncerTest.anAlertFollowsOneCauseThroughEverySetOfCauses`, `IncidentMetricsTest`, `monitoring/alerts-test.yml`.
