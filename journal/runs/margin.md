# Twenty minutes with an operator at work

**The question, written before the runs.** At the full load on five recorders of 8 cores, does `scenarios/margin.yaml` refuse nothing, with a p99 under 1 s in every minute? If not, which of its steps costs what? One machine cannot offer that load.
