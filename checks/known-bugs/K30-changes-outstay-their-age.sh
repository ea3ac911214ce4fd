#!/bin/bash
# At peak load, changes with an age of ten minutes are kept for over fifteen.
# Takes up to 120 minutes.
. "$(dirname "$0")/full_load_lib.sh"
export FABRICWISE_CLUSTER=$folder/cluster
./fabricwise cluster up --nodes 5 && ./fabricwise cluster down || exit 2
printf '%s\n' {changes,counts,packets}".age = 10m" "packets.budget = 4GiB" >"$FABRICWISE_CLUSTER/fabricwise.conf"
./fabricwise cluster up || exit 2
play scenarios/endurance.yaml --cluster "$FABRICWISE_CLUSTER"
./fabricwise status --json |
  jq '[.time, .retention.changes // "1970-01-01T00:00:00" | .[:19] + "Z" | fromdate] | {kept_s: (.[0] - .[1])}' >"$folder/report.json"
at_most .kept_s 900
