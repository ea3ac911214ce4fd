#!/bin/bash
# With 30 days of history, questions wait for seconds after a cold restart. A fast disk may hide it.
# Takes up to 120 minutes.
. "$(dirname "$0")/full_load_lib.sh"
play scenarios/month.yaml
at_most .wait_ms.p99 1000
