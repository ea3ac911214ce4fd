#!/bin/bash
# Trigger: the host of an OpenFlow adapter is cut off for 20 s. The operator starts a second adapter elsewhere, which takes over. The first host comes back.
# Expected (P171, P63): the first is told and stops; the second goes on recording.
# Got: the first opens every switch again, so the second stops for good, and keeps only `inventory`, `flow-files` and `openflow-links`.
# Control: the first is not cut off.
# Run as root from the project's root. Exit 1: the bug is there. 0: it is not. 2: set-up failed. --control leaves the trigger out.
. "$(dirname "$0")/real_network_lib.sh"; . "$(dirname "$0")/ovs_fabric_lib.sh"
prepare() {
  local b p=6700; for b in $BRIDGES; do ovs-vsctl set-controller $b ptcp:$((++p)):192.0.2.1; sed -i "s|unix:$T/$b.mgmt|tcp:192.0.2.1:$p|" $T/inventory; done; managed old 50; managed new 51
}
adapter() { local host=$1; [ $1-$2 != sw-openflow ] || host=old; spawn $host "$1-$2" ./fabricwise adapter "${@:2}" --cluster $T/cluster; }
start
[ -n "$CONTROL" ] || on ops ip link set dev old nomaster; sleep 13
adapter new openflow $T/inventory --flows $T/files; second() { [ "$(grep -c ': recording' $T/new-openflow.log)" -ge 4 ]; }; await "the second does not start" second; sleep 3
on ops ip link set dev old master lan; sleep 20; SINCE=$(date -u +%FT%TZ); sleep 3
flows leaf-a table=1,priority=100,ip,nw_dst=10.1.22.0/24,actions=drop; sleep 1; apply leaf-a; sleep 6; ask >/dev/null
echo "== first"; cut -c1-200 $T/sw-openflow.log | tail -22; echo "== second"; cut -c1-200 $T/new-openflow.log | tail -14; echo "a saved drop, $(lost) of 16 lost: $(brief)"
STOPPED=$(grep -c 'no longer recorded here' $T/new-openflow.log); echo "the second adapter has given up $STOPPED switches"; [ $STOPPED = 0 ]
