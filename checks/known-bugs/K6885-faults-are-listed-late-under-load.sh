#!/bin/bash
# At half the target load, `incidents` does not list 99% of the faults within 10 s.
# Takes up to 20 minutes.
. "$(dirname "$0")/full_load_lib.sh"
sed 's/^must_hold:/&\n  report: [fault_to_incident_s]/' scenarios/oncall.yaml >"$folder/polled.yaml"
play "$folder/polled.yaml" --load 0.5
at_most .fault_to_incident_s 10
