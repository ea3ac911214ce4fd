#!/bin/bash
# At the target load, a node that was dead for 40 s takes over a minute to catch up.
# Takes up to 20 minutes.
. "$(dirname "$0")/full_load_lib.sh"
play scenarios/oncall.yaml
at_most .catch_up_s 30
