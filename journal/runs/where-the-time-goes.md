# Where the main job's time goes

## The questions, written before the runs

The development machine's cores are shared, so it cannot run `scenarios/oncall.yaml` at its size.

1. On one idle machine of 32 cores, at half and full load: which threads take the cores in each phase, and why are the slowest 1% of questions and acknowledgements slow? One machine answers it.
2. At full load that machine is saturated, which hides what recorders wait for. With five recorders of 8 cores on their own machines, and the simulator elsewhere: are they still busy, or do they wait, and for what?
