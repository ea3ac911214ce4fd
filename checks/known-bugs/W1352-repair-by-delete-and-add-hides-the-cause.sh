#!/bin/bash
# Trigger: a route's line gets a wrong action (a drop; then a missing port). Seconds later the line is put right, and that repair is deployed
#   by `del-flows` and then `add-flows`, 1.5 s apart. The question comes after the repair. Nothing is paused or cut.
# Expected (P21, P60, P129): the wrong line, and only that.
# Got: a complete `unexplained` for the drop.
# Control: the repair is deployed by `add-flows` alone.
# Run as root from the project's root. Exit 1: the bug is there. 0: it is not. 2: set-up failed. --control leaves the trigger out.
. "$(dirname "$0")/real_network_lib.sh"
. "$(dirname "$0")/ovs_fabric_lib.sh"

F=$T/files/spine-y.flows; BAD=0
start; is '.complete and .verdict == "no_fault"' || die "the healthy fabric has no complete no_fault"
cp $F $T/good
for action in drop output:7; do
  SINCE=$(date -u +%FT%T.%3NZ); sleep 2
  sed -i /10.1.22.0/s,output:2,$action, $F; sleep 0.5
  [ $action = drop ] || ofctl del-flows spine-y ip,nw_dst=10.1.22.0/24
  ofctl add-flows spine-y $F || die ovs-ofctl; sleep 4
  cp $T/good $F; sleep 0.5
  [ -n "$CONTROL" ] || ofctl del-flows spine-y ip,nw_dst=10.1.22.0/24
  sleep 1.5; ofctl add-flows spine-y $F; sleep 6
  why --json >$T/answer.json; is .verdict || die "no answer"; echo "$action: $(brief)"
  is --arg action $action '(.complete | not) or (.verdict == "cause" and all(.causes[]; .text // "" | endswith($action)))' || BAD=$((BAD + 1))
done
[ $BAD = 0 ] || { echo "WRONG: $BAD of 2 complete answers"; exit 1; }
echo "not wrong"
