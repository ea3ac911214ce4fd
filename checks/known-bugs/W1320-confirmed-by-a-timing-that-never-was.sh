#!/usr/bin/env bash
# Trigger: faults overlap while changes are still on their way.
# Expected (P22): the truth, or an incomplete answer. Got: confirmed causes that hold only for another order of writes.
. "$(dirname "$0")/seeds_lib.sh"
ask_seeds 27030036:3.350121 27030344:4.1705 27030431:18.4725
