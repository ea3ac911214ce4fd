#!/usr/bin/env bash
# Tests with real nodes fail on a starved core. Run from a checkout's root. Exits 1 while one does.
set -u
./mvnw -q -Dquick -pl cli -am test-compile >/dev/null || exit 2

core=$(taskset -cp $$ | sed -E 's/.*: ([0-9]+).*/\1/')
trap 'kill $(jobs -p)' EXIT
for _ in 1 2 3 4; do
  taskset -c "$core" sh -c 'while :; do :; done' &
done
output=$(taskset -c "$core" ./mvnw -o -Dquick -pl cli -am test -Dtest=TestBedTest -Dtest.seconds=150 2>&1) && exit 0
grep -m1 -E '^\[ERROR\] +TestBedTest' <<<"$output" || exit 2
exit 1
