# N1218: a flow that came and went in a short pause left no gap

**Found by** a model testing the clients and connectors.

**How it showed.** A drop lived for 1.4 s while the adapter was stopped for 1.7 s. `trace` delivered, and was complete.

**Cause.** `News.hidesAState` knew one pattern: a removal and then an add.

**Fix.** Any flow or port that changes twice in a long round leaves a gap. An update that repeats a state is no change, nor are a port's steps on its way down or up.

**Rejected.** A gap for any two changes in a long round. They may have been one bundle, and every large deploy on a busy host would leave one. They are still dated together, at most 2 s late.

**Test.** `NewsTest`. Flapping ports were not tried on a real switch.

**Cost.** Those gaps.
