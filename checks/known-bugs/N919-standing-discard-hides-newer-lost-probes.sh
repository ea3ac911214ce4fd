#!/bin/bash
# Trigger: a deliberate discard for 10.1.22.16/28 on leaf-a, which holds one of the four probe addresses. Later one of the two spines gets a wrong MTU.
# Expected (P124, P128, P167): the newer loss is reported, or the answer is incomplete.
# Got: a complete, confirmed answer about the discard alone, which is also given the probes that the MTU loses.
# Control: the discard is for 10.1.22.32/28, which holds no probe address.
# Run as root from the project's root. Exit 1: the bug is there. 0: it is not. 2: set-up failed. --control leaves the trigger out.
. "$(dirname "$0")/real_network_lib.sh"; . "$(dirname "$0")/frr_fabric_lib.sh"
PING='-s 1400 -M do'; start
conf leaf-a "ip route 10.1.22.$([ -n "$CONTROL" ] && echo 32 || echo 16)/28 blackhole"; sleep 15; echo "with the discard: $(lost) of 16 large pings lost"
on spine-x ip link set dev leaf-a-1 mtu 1300; sleep 30; DEAD=$(lost)
[ $DEAD -gt 2 ] || die "the MTU loses nothing"; SHOW=16 ask
echo "$DEAD of 16 large pings lost; $(brief); unexplained: $(jq -c .context.unexplained $T/answer.json)"; ! is '.complete and .context.unexplained == null'
