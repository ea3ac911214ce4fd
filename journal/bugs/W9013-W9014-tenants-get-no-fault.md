# W9013, W9014: a tenant's question gets a plain "No fault"

**Found by** a model playing an on-call engineer, at ca6e27d.

**W9013.** A deny in a tenant's VRF was passed over in silence, since only the default VRF is traced.

An incomplete answer was considered. But the question names no tenant, the verdict is true of the default VRF, and every answer on a fabric with tenants would be incomplete.
So the first line says "No fault in the default VRF", and `context.other_vrfs` names each VRF that had entries for the addresses in the window, on either way.
The trace has read those entries already, so this adds no read. A default route does not count, or a management VRF would be in every answer.

**W9014.** With the outside listed as `0.0.0.0/0`, two overlay addresses both fell to it, and were "delivered" on the border switch alone.

Nothing of their real way was looked at, so this answer is incomplete (`unmodelled`), and `context.unseen` says what to ask instead.
The rule holds only for a rack of length 0: two hosts of an ordinary rack keep their answer. One overlay address with one listed address cannot be told from the Internet.

**With them,** `no_fault` without a counted packet now reads "the tables deliver packets...; no packet was counted", and not "nothing stops packets".

**Tests.** `LeftOutTest`, `AnswerWordsTest`.
