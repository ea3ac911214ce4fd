# W9016: `explain` with part of a key says "never held"

**Found by** a model playing an on-call engineer, at ca6e27d: `explain leaf-0 route dst=10.0.3.0/24`, of a live route.

**Cause.** The read finds every key that has the given fields. All but an exact match were thrown away.

**Fix.** They are returned in `longer_keys`, live ones first, up to 20 with their total, and the text lists their ids. This adds no read.
Explaining a sole match outright was considered, but a program that asks for an exact key would then get another key's tree in `roots`.

Only the incarnation of that moment is searched. The page explains by id alone.

**Tests.** `ExplainTest`, `AnswerWordsTest`.
