#!/bin/bash
# At the target load, questions are refused for good once a drained node has been taken back.
# It was seen on five machines. On one, that load alone is too much (K25).
# Takes up to 40 minutes.
. "$(dirname "$0")/full_load_lib.sh"
play scenarios/margin.yaml
at_most .questions.failed 0
