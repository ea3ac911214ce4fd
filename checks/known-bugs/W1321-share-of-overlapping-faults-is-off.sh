#!/usr/bin/env bash
# Trigger: faults that each lose a part of the packets overlap.
# Expected (P125): the truth, or an incomplete answer. Got: a share that the run's own counts do not give.
. "$(dirname "$0")/seeds_lib.sh"
ask_seeds 27030249:67.382168
