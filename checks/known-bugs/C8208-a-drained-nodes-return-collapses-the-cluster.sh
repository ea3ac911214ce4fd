#!/bin/bash
# At the target load, questions are refused for good once a drained node has been taken back.
# It was seen on five machines. On one, that load alone is too much (K25).
# Takes up to 40 minutes.
. "$(dirname "$0")/full_load_lib.sh"
experiments/margin play "$folder/report.json" >"$folder/log" 2>&1
[ -s "$folder/report.json" ] || { echo "set-up failed: $(tail -n 1 "$folder/log")" && exit 2; }
at_most .questions.failed 0
