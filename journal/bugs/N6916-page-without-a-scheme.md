# N6916: Alertmanager refused every alert for `--page fabric.example`

**Found by** a model testing alerts against real Prometheus and Alertmanager. `watch` started without a word, and each alert got status 422 for its link.

**Cause.** Only the receivers' addresses were checked.

**Fix.** `--page` is checked like them, at the start.

**Test.** `AnswerWordsTest.aPageThatAlertsCannotLinkToIsRefused`.
