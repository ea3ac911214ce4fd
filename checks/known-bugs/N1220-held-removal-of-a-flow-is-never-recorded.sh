#!/bin/bash
# Trigger: a flow's line is edited, and deployed by deleting the old flow and adding the new one 0.8 s later. Meanwhile a /27 with no probe falls to a drop. Nothing is paused.
# Expected (P60, P65, P21; openflow.md: only a state within one round, half a second at most, is unseen): the loss, or a gap.
# Got: the removal is never recorded, so `no_fault` is complete, and so is a `trace` that delivers.
# Control: the same commands on the switch, with the line not edited.
# Run as root from the project's root. Exit 1: the bug is there. 0: it is not. 2: set-up failed. --control leaves the trigger out.
. "$(dirname "$0")/real_network_lib.sh"
. "$(dirname "$0")/ovs_fabric_lib.sh"

PART=table=1,priority=27,ip,nw_dst=10.1.22.32/27
prepare() { flows leaf-a $PART,actions=group:1 ${PART/=27/=26},actions=drop; }
now() { date -u +%FT%T.%3NZ; }
start; is '.complete and .verdict == "no_fault"' || die "the healthy fabric has no complete no_fault"
[ -n "$CONTROL" ] || sed -i '/priority=27/s/group:1/output:2/' $T/files/leaf-a.flows; sleep 1
ofctl --strict del-flows leaf-a $PART; sleep 0.15; FROM=$(now)
DEAD=0; on h11 ping -nc1 -W0.3 10.1.22.40 >/dev/null || DEAD=1; AT=$(now); sleep 0.25; TO=$(now); sleep 0.03
ofctl add-flow leaf-a $PART,actions=output:2; [ $DEAD = 1 ] || die "the ping is not lost"; sleep 8
SINCE=$FROM why --until $TO --json >$T/answer.json; echo "why, while the flow was gone: $(brief)"
fw trace 11 22 --at $AT --dst-host 10.1.22.40 --json >$T/answer.json; is .forward || die "no trace"
SAID=$(jq -c '{complete, outcomes: [.forward[].outcome], missing}' $T/answer.json); grep gap $T/sw-openflow.log
if is '.complete and all(.forward[]; .outcome == "delivered")'; then echo "WRONG: the ping was lost; trace: $SAID"; exit 1; fi
echo "not wrong: the ping was lost; trace: $SAID"
