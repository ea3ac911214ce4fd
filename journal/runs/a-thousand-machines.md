# The on-call load from a thousand machines

## The questions, written before the runs

One machine has shown that [1,000 agents](many-agents-78329e4.md) cost the recorders 1.6 times what six do. It cannot show these:

1. Do five recorders take 6,000 switches from 995 real hosts, each with its own clock, kernel and connections, at a quarter of `scenarios/oncall.yaml` or more?
2. With one recorder killed and fifty hosts cut off, is every answer right, and are those hosts' switches reported as lagging?

A hundred machines come first, to find what would waste the large run.
