#!/bin/bash
# At the target load, questions are refused or fail.
# Takes up to 20 minutes.
. "$(dirname "$0")/full_load_lib.sh"
play scenarios/oncall.yaml
at_most .questions.failed 0
