#!/bin/bash
# With one fault, or in a rolling restart, questions wait over a second or fail. Busy cores show it sooner.
# Takes up to 20 minutes.
rows=$(python3 checks/promise-check crashes | grep -E '^P(28|29|32) +(held|broken)' | cut -c1-19 | xargs)
[ -n "$rows" ] || { echo "set-up failed: the promise check did not run" && exit 2; }
echo "$rows"
[[ $rows != *broken* ]]
