#!/bin/bash
# At the target load, acknowledgements wait for seconds once the killed node has returned.
# Takes up to 20 minutes.
. "$(dirname "$0")/full_load_lib.sh"
play scenarios/oncall.yaml
at_most .ack_ms.p99 1000
