#!/usr/bin/env bash
# Trigger: one fault's loss takes over from another's.
# Expected (P21, P123): the truth, or an incomplete answer. Got: a wrong beginning, or a cause too few.
. "$(dirname "$0")/seeds_lib.sh"
ask_seeds 27030044:163.7595 27030257:15.6535
