#!/bin/bash
# With 1,000 agents and a quarter of the target load, acknowledgements wait for seconds.
# Takes up to 20 minutes.
. "$(dirname "$0")/full_load_lib.sh"
play scenarios/many-agents.yaml --load 5
at_most .ack_ms.p99 1000
