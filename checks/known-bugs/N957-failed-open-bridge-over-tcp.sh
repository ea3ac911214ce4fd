#!/bin/bash
# Trigger: two spines that the adapter reaches by `tcp:` fail open. A drop is then added, which their hidden flow outranks.
# Expected (P60, P168): incomplete. Got: a complete loss and cause, while every ping arrives.
# Run as root from the project's root. Exit 1: the bug is there. 0: it is not. 2: set-up failed. --control leaves the trigger out.
. "$(dirname "$0")/real_network_lib.sh"; . "$(dirname "$0")/ovs_fabric_lib.sh"
declare -A PORT=([spine-x]=6701 [spine-y]=6702)
prepare() { for s in spine-x spine-y; do ovs-vsctl set-controller $s ptcp:${PORT[$s]}:192.0.2.1; sed -i "s|unix:$T/$s.mgmt|tcp:192.0.2.1:${PORT[$s]}|" $T/inventory; done; }
fault() {
  if [ -z "$CONTROL" ]; then
    for s in spine-x spine-y; do ovs-vsctl del-fail-mode $s -- set-controller $s unix:$T/controller.sock ptcp:${PORT[$s]}:192.0.2.1; done
    failed_open() { [ $(grep -c 'failing open' $T/vswitchd.log) -ge 2 ]; }; await "the spines do not fail open" failed_open; sleep 1
    for s in spine-x spine-y; do apply $s; done; await "pings are lost" healthy; sleep 5; SINCE=$(date -u +%FT%TZ); sleep 6
  fi
  for s in spine-x spine-y; do flows $s 'table=0,priority=100,ip,nw_dst=10.1.22.32/27,actions=drop'; sleep 0.5; apply $s; done
}
wrong() { for s in spine-x spine-y; do ofctl dump-flows $s | grep drop; done; [ $DEAD = 0 ] && is '.complete and .verdict == "cause" and .loss.ended == null'; }
run
